# Unread refusals ran a gateway out of memory

**Found by** a test of gateways.

**How it showed.** One address without a key opened HTTP/2 connections with a window of 0, and made 1,000 calls on each. Each connection
held 18 MiB, which no gauge showed.

**Cause.** A refusal had no place, and a small reply was sent after its place was given back. Both lived until the client took them.

**Fix.** An HTTP/2 call keeps its place until its reply is taken. Replies without a place are counted, and past 8,192 the connection of the
oldest is closed.

**Rejected.** Closing a connection with a few unsent refusals would cut off honest bursts.

**Cost.** A client that reads slowly holds its places longer.

**Tests.** `TestUnreadRefusalsAreBounded`, `TestACallKeepsItsPlaceUntilItsReplyIsTaken`.
