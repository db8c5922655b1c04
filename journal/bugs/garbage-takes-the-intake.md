# Bytes that were no submission got other callers refused

**Found by** a test of the gateway, by reading. A test in the simulator then showed it.

**How it showed.** After 64,000 empty submissions between two turns, another caller's valid one got `overloaded`.

**Cause.** All callers share the room for what waits for the gateway's next turn, and only a turn renews it. What was refused for its
form kept its room, and caused no turn. On an idle network turns are far apart.

**Fix.** A submission that is refused for its form gives its room back at once. The caller's quota in the API still bounds the work.

**Rejected.** Posting an event for each refusal, which would let garbage wake the loop.

**Cost.** None to speak of.

**Test.** `TestBytesThatAreNoSubmissionTakeNoRoomFromOthers`.
