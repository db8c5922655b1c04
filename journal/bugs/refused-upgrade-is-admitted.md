# An upgrade was refused, and the log admitted it

**Found by** a test of the operator's tools.

**How it showed.** `chain upgrade` exited with 4, since one executor lacked the version. The log then admitted the upgrade, and that executor stopped at its slot.

**Cause.** An executor that has not answered within a second is passed over, and the change goes to the sequencers. The gateway went on checking the answers, and
refused the change when that executor's came.

**Fix.** Once a change has been sent on, only the log's own rules can refuse it, and those hold for every later slot.

**A second gateway** cannot know that the first has sent a change on. But it refuses only while a quorum of sequencers answers it, and those admit a change that they
hold within a few slots. That narrows the gap and does not close it, so a client must not take a refusal for final after a try that had no answer.

**Option that lost.** Waiting for every executor. One that is down would then block all upgrades.

**Cost.** An executor that answers late and lacks the version stops at the upgrade's slot, as one that was down does.

**Test.** `TestAChangeThatHasBeenSentOnIsNotRefusedForALateAnswer` in `internal/gateway`.
