# `status` said that a well network was not serving, after one late answer

**Found by** a review of [the checks that had been loosened](../loosened-checks.md). The command line's tests ask `status` again until it is right.

**How it showed.** With a chain's executors paused for 0.7 s, 5 of 5 calls said "No answer from …, so cards is stopped and its bundles abort", and that the network was not serving.
With pauses of 0.1 s all 5 were right. In simulated time the same came of a round trip of 400 ms, and of one lost question.
Busy cores alone did not show it: 231 of 231 calls were right, on two cores beside 0, 8 and 24 busy loops.

**Cause.** A node counted as silent if it had not been heard for 2 s. But an idle node speaks only when it is asked, and it got one question and 300 ms.

**Fix.** The gateway asks such a node again every 300 ms, and calls it silent once it has left five questions in a row unanswered. It counts questions and not time, so a pause of its own
costs a node only one. After the fix all 10 calls were right.

**What lost.** A longer wait in every probe, which would slow each `status` and the explorer's pages for as long as a node is down. Asking twice in the command line, which would leave the API's answer wrong.

**Cost.** A test of the fix saw `status --timeout 1s` fail once with exit code 6 on a serving network with a node down, where it had passed. The first status that finds a node silent takes 1.5 s, and so does the first after a minute without any. The others take 300 ms, as before. A node that has been found
silent, and comes back without a word, gets only those 300 ms too. A failed command waits up to 3 s for the status that explains it, and not 2 s.

**Tests.** `TestStatusCallsNoWellNodeSilent` and `TestANodeThatIsDownSlowsOnlyTheFirstStatus`, in `internal/gateway`. Both fail without the fix.
