# Go's unary calls outlasted their timeout

**Found by** a test of the Go client. With frozen gateways and a `Timeout` of 1 s, a lookup, a page of history or a status took several seconds.

**Cause.** `Timeout` bounded each attempt, but the waits between them went on for `RetryFor`.

**Fix.** A call begins no wait that would end past its timeout. It costs nothing, since every later attempt failed at once.

**Test.** `TestACallEndsWithinItsTimeout`.
