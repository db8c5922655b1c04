# A follower waited up to 24 s at a gateway that had gone deaf

**Found by** a test of the clients, in which followers of both stalled for 12 s beside a good gateway (that test's figure). We reproduced it in simulated time only.

**Cause.** Patience doubles with each gateway that gives no span, as in an outage. A span reset the count, but the open stream kept the limit that it began with, for as long as it lived.

**Fix.** After a span, the wait for the next is the usual 3 s, or twice what that span took, within the stream's limit.

**Option that lost.** Going straight back to 3 s would hang up after each span on a gateway that always needs longer.

**Cost.** A second outage of over 3 s makes the follower open a new stream, as the first did.

**Tests.** "soon after a gateway goes deaf" in `TestAFollowerGoesOn`, and "a follower soon leaves a gateway that goes deaf" in TypeScript.
