# Idle HTTP/2 connections held all large windows

**Found by** a test of [the fix for unread requests](unread-requests-kill-a-gateway.md), before its release.

**How it showed.** After 32 idle gRPC channels, 300 large submissions over a round trip of 80 ms took 23 s instead of 0.5.

**Cause.** A connection got one of the 32 large windows as it opened, and kept it. HTTP/2 cannot take a connection's window back.

**Fix.** All connections have the large window, and the places count backlogs. The gateway follows each connection's frames: data that came, less what the server returned to the window, is unread.
Past 64 KiB a connection takes a place, or is not read until its calls catch up. That costs no round trip, since the kernel has the next bytes.
Go's server lets nothing come between its TLS and its HTTP/2, so after the handshake such a connection goes to the server for plain HTTP/2.

| option | why it lost, by reasoning |
|---|---|
| Close an idle holder when a connection opens | The newcomer may be idle too, open connections stay slow, and a watch keeps its place |
| Send a busy connection away, to come back to a large window | Its present calls stay slow, and others race with the goodbye |
| Estimate the backlog from the socket's bytes | Headers and discarded data count too, and forgiving them by time bounds nothing on starved cores |

**Cost.** A connection that waits also has its pings and cancels wait. Frames have at most 16 KiB. HTTP/2 no longer refuses the older ciphers of TLS 1.2 that HTTP/1 accepts.

**Tests.** `TestIdleConnectionsTakeNoWindowFromAnother`. `TestTheWindowsOfAllConnectionsFitInMemory` now measures what the gateway takes in, with and without TLS, instead of the windows that it offers.
