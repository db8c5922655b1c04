# An expiry of 0 was never answered, and enough of them closed a gateway

**Found by** a test of the gateway under stress.

**Causes.** To executors an expiry of 0 is one that the asker does not know, so they never sign that it has passed. And a submission that goes in no batch
leaves all windows, while the 320,000 places for those being followed had no share for each caller.

**Fix.** The gateway refuses that expiry as `malformed`, also in a `Lookup` by header. Open tags have one budget of 640,000, of which no caller may hold more than
stays free. That also covers the other ways to keep tags open, such as resends for a dead chain. The bound on submissions followed from it, and is gone.

**Option that lost.** Refusing it in the check of a header's form, which old slots are replayed with.

**Cost.** Many callers together can have twice as many submissions followed as before, in about 400 MB (an estimate).

**Tests.** `TestAnExpiryOfZeroIsRefused` and `TestOneCallerLeavesOthersRoomForEachKindOfCallAndGivesItBack` in `internal/gateway`.
