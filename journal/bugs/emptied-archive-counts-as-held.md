# An archive that was emptied under a running node counted as held

**Found by** a test of storage, on running processes.

**How it showed.** Three archives were emptied in turn, each while all nodes were ready. The archived payments were lost.

**Cause.** The probe of every 5 s took "no such file" for an answer, and dropped it. Only a list found the loss, and lists wait for the budget. The tests of the earlier fix all ran within the first budget.

**Fix.** A probed file that is missing or short is reported as lost, which starts a review of the whole archive. The probe prefers a file that is not yet known to be lost. Storage nodes and sequencers share this code.

**Options that lost.** Watching the node's own mark costs a further request, and shows nothing of the files.

**Cost.** No further request.

**Test.** `TestAnEmptiedArchiveIsNoticedThoughTheBudgetIsSpent`.
