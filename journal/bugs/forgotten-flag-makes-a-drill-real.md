# A forgotten flag made a drill real

**Found by** a review of what the journal had left open.

**How it showed.** A copy that was restored without `--drill`, and then recovered, began a real era. Clients and empty nodes that met it left the running network. So it was with a backup's folder that was copied by hand and started.

**Cause.** `restore` took the absence of a flag for the real thing. A site that is cut off for a drill looks just like one after a disaster, so only the operator knows.

**Fix.** `restore` writes nothing unless it is given `--drill` or `--real`. It needs neither where it makes no copy:

- The backup notes where its running node was: the folder, the host, the network namespace and the boot. A restore into that very place goes on. No clone of the machine has the same boot.
- `--archive-of` fills a folder that has the seat's key already.

A sequencer does not start from a backup's own folder. A real restore also asks at the address of each node that it would put back, and refuses if one proves the same key there.

**What lost.** Asking at the nodes' addresses was the first fix alone, and misses every site that is out of their reach. Making a copy a drill unasked would let an old script restore a whole network, after a real disaster, that no client accepts.

**Cost.** Operators' scripts need `--real`. A restore waits up to 3 s for machines that are gone. A clone of a whole machine is still that node, which no program on it can tell.

**Test.** `TestAForgottenFlagDoesNotMakeADrillReal`, `TestOnlyTheVeryFolderOfARunningNodeIsRestoredWithoutAFlag` and `TestNoSequencerStartsFromAPlainCopyOfABackup` in `internal/tools/cli`. `TestOnlyADrillIsRestoredBesideTheRunningNodes` in `internal/tools/backup`.
