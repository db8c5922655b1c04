# The benchmark called a commit unanswered that its sender had been told

**Found by** a run of `hot-chain-lags.toml`, with 6 of `unanswered:committed_by_log`.

**How it showed.** A chain said yes and was then cut off. Its bundles committed, and the result counted them as unanswered and infinitely slow. Aborts that only the log proved were `unanswered:aborted_by_log`.

**Cause.** The client had returned [a verified commit](commit-without-an-answer.md). The benchmark's checks need each chain's own word, so it recorded an error in order to look the bundle up later. Its figures read that error too.

**Fix.** The record keeps such an outcome beside the attempt. The figures go by it, and the checks still ask the chains.

**Cost.** 8 bytes for each attempt. Such a commit still comes a second after its deadline.

**Test.** `TestAnOutcomeThatTheLogProvesCountsAsAnAnswer`.
