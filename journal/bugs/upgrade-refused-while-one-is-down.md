# `chain upgrade` was refused while one executor was down

**Found by** a test of upgrades, on real processes.

**How it showed.** Under a light load the command said that its own slot had passed.

**Cause.** It named the slot 200 ahead. Quick slots took less time than the gateway waits for a silent executor.

**Fix.** A change that came too late is made again, with a lead that follows from the slots that it took.

**What lost.** A lead for the quickest pace is 800 slots, which an idle network needs minutes for (computed).

**A wrong guess.** The first fix looked for the client's error, which the command has replaced by then. Its test made the same mistake, and only real processes showed it.

**Cost.** Such an upgrade is signed and checked twice.

**Test.** `TestAnUpgradeThatTakesManySlotsToAdmitStillLands`.
