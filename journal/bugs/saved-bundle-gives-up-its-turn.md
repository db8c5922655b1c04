# A caller that waited only for `saved` overfilled a hot key

**Found by** a test of the gateway, on separate processes.

**How it showed.** One caller sent 200 bundles a second to a hot key, by `Submit` with `wait_for` at `STAGE_SAVED`. Another sent 5 a second and waited
for the end. One run each:

| | before | after |
|---|---|---|
| the first caller's bundles that were saved | 1,305 | 654 |
| of those, aborted | 1,000 | none |
| the other's that committed, of 36 | 2 | 35 |
| the other's that aborted | 23 | none |

**Cause.** A bundle's turn at a hot key ended with its flight, and a saved flight ended with its last watcher. So the next bundle went at once, and no
outcome ever lowered the caller's limit. A cancel or a hang-up after `saved` did the same. [An earlier fix](resend-loses-its-place.md) kept only the
flights that had lost their watchers before they were ordered.

**Fix.** Every bundle that is ordered in its turn is followed to its outcome, for as long as a turn can last. The rule is now in `dropIfUnwatched`,
which each way of leaving goes through.

| option | why it lost |
|---|---|
| have `Submit` go on watching after it has answered | a cancel on a stream would still end the turn |
| keep the turn for a fixed time, and forget the flight | only outcomes move the limit, so it would stay at four |

**Cost.** Such a caller now waits for its turns, and its excess is refused as `overloaded`. The gateway keeps each paced bundle's flight, without its
bytes, for twice the patience.

**Tests.** `TestACallerThatWaitsOnlyForSavedDoesNotOverfillAHotKey` fails without the fix: 123 of 410 saved bundles commit.
`TestABundleWhoseCallerLeavesOnceItIsSavedIsNotFollowedForLong` holds the bound.
