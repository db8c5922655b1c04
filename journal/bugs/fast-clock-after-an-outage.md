# A fast clock paid on a stream that began in an outage

**Found by** a reading of the journal's leftovers. A client checks its clock against a stream's first reply, which has no header while the log stands still, or
before the gateway has joined it. Once the log ran again, a client that was over a minute fast paid on that stream, and called the outcome `unverified`.

**Fix.** The gateway ends such a stream at its first submission once the log runs, without taking it. The next stream has a header. That serves installed clients too.

**Rejected.** A header in a later reply: the first submission after the outage can come before it.

**Cost.** One reconnection for each such stream.

**Not covered.** A clock that jumps while a submission is in flight still ends it as `unverified`, with its fate unknown, which is true. Going by the monotonic clock
there is unsafe: a jump looks just like a machine's sleep, after which old keys must not be believed.

**Test.** `TestAStreamThatBeganInAnOutageTakesNoSubmissionAfterIt`.

[A later fix](clock-jumps-in-flight.md) covers the jump.
