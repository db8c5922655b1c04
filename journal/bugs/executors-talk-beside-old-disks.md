# Executors answer while the sequencers are on old disks

**Found by** a review of the tests that the eras had loosened.

**How it showed.** All sequencers restarted on old disks. Until a second log showed itself, executors went on telling roots of slots that those lacked. A test had forbidden that, and had lost its assertion.

**Cause.** The eras removed each inference from restarts. But nobody signs an era when old disks are mounted by mistake.

**Fix.** Once more sequencers have restarted than may lie, an executor tells nothing until one shows its last block again, or a later one fits it.

**Cost.** One round trip without answers after such restarts, or a second if that block is in archives that are down.

**Test.** `TestARunningExecutorStopsWhenTheSequencersStartOnOldDisks` has its assertion back. `TestExecutorsGoOnWhenTheSequencersRestartWithTheirLog` bounds the cost.
