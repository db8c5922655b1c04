# Two processes that gave up the same bytes overtook each other's new calls (partly open)

**Found by** a test of the clients. Two processes of one key gave up the same bytes without a position while the gateways paused. Then 3 to 18 of their 600 new payments aborted as `overtaken` (that test's figures).

**Cause.** [The stand-in](call-without-a-position-runs-late.md) sends both to the lane that the id gives. Each began at a number from its clock, and counted up until its first commit.

**Fix.** Equal numbers do not overtake each other. So every stand-in has the number 0, and in such a lane the number rises only to keep out a loose call. A call there waits for the proof of the one before it.
A key signs for that lane only in its turn, so the calls that wait stay in their client's lane, and leave together after the first commit. The clock is no longer needed for a restart.

| option | why it lost |
|---|---|
| Undo the stand-in | A given-up call would run late again, which is worse than an abort |
| Sign all waiting calls at the one number | A burst would leave one call for each proof, long after the first commit |
| Accept a range of lanes for an id | A chain would look each of them up for every leg without a position |

**What stays open.** A process that also gives up its call in that lane must go to a higher number, which can overtake the other's call. That one then skips ahead, and each leaves the lane with its first commit.

**Cost.** After such a give-up, a signer's calls on that chain leave one at a time until one commits or the given-up call has expired. Nothing changes otherwise.

**Tests.** Two scenarios in `clients/order.json`, and `TestTwoProcessesThatGaveUpTheSameBytesDoNotOvertakeEachOther`.
`TestAProcessThatAlsoGaveUpItsNextCallOvertakesNoOtherThatGaveUpTheSameBytes` is expected to fail.
