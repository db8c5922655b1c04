# A restore stops at a running gateway

**Found by** a test of restores, on real processes.

**How it showed.** `restore BACKUP net` ended with "in use by another process", before any sequencer or storage node was restored.

**Cause.** A gateway has no data, so it always counted as lost. And the first node's error ended the command.

**Fix.** A running gateway counts as survived, and the command goes on after a node's error and reports them all.
Passing over every folder that is in use lost: a sequencer that runs without data does need the restore, and its operator must hear of it.

**Cost.** None.

**Test.** `TestNoRunningNodeKeepsTheOthersFromBeingRestored` in `internal/tools/backup`.
