# The way back after a switch of the rules failed beside archives

**Found by** a test of upgrades, which followed the manual's way back with the old program and its backups.

**How it showed.** `restore` called every node restored. Each sequencer then exited as too old, and `recover` had no plan.

**Cause.** A restore adds the slots that were archived after the backup, and did not look at their rules. Since sequencers [copy their slots at once](restore-drops-what-packs-have.md), every archive has such slots.

**Fix.** A restore refuses slots past a switch to rules that its program lacks, and names `--no-archive`. The manual names it too, since release 0.6.0 cannot.

**Option that lost.** Keeping the slots up to the switch would lose less. But it would give up confirmed work unasked, when the operator may only have run the wrong program.

**Test.** `TestARestoreRefusesArchivedSlotsOfRulesThatItsProgramLacks`.

**Cost.** A sequencer's restore decodes each slot on its disk once.
