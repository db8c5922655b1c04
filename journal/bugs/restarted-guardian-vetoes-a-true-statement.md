# A restarted guardian vetoed a true statement

**Found by** a test of the port's fixes, on real processes.

**How it showed.** A guardian that was restarted in the second half of a proposal's delay vetoed it at once, though it had checked it. Withdrawals waited for another round. By the code, so did one whose Ethereum node came back in that half.

**Cause.** It knew what it had computed only in memory, and its first look at Ethereum came before its observer was up. After an outage of the node, that look raced with the reading, which waits for the node too.

**Fix.** The guardian keeps its newest statement in `checked.json`. A new process goes by that until its reading has come as far, or to the present. The file is emptied when a reading ends, as in a recovery. A proposal that it cannot check yet gets two minutes from when it first sees it, but only up to three quarters of the delay.

**Options that lost.** A grace alone still vetoes after a restart in the last quarter. The files in `leaves/` would do without a new file, but they keep statements that a recovery has taken back. The first version dropped the file's word as soon as the reading had caught up with the observer, which after a restart can itself be behind.

**Cost.** One small write for each statement. A veto of a proposal that was seen late can come two minutes later. A statement that the guardian knows to be false gets no grace.

**Tests.** `TestARestartedGuardianKnowsWhatItHasChecked` and `TestAProposalThatIsSeenLateGetsTimeForItsCheck` in `evm/port/watch`.
