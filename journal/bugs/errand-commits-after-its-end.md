# An errand committed after a final block had shown it as lapsed

**Found by** a test of EVM chains and their servers. The deciding chain paused for 2.2 s. An `eth_call` of the manual's rule, `block.timestamp >= until && !done`, said "lapsed" at a final block, and the errand then committed: 6 of 12 times.

**Cause.** The home judges the end as it says yes, and the leg commits with that time. Blocks go on closing meanwhile. A transaction with the same check waits for the leg's holds, but a server's calls know of none.

**Fix.** The server notes each errand from the home's events, and so knows in each block which are past their end and still open. A call whose answer such an errand puts in doubt is answered from the last block before that end. The first form set back only the time, which [was a bug of its own](overdue-errand-breaks-other-views.md).
It is the same on every server, and never changes for a block. The notes are credits, which release 0.6.0 stores and takes back like any other.

| option | why it lost |
|---|---|
| abort the bundle at the errand's end | only the header is common to all chains, and it has no such time. Installed clients would also prove a commit from the late yeses |
| have the deciding leg refuse after the end | its yes may still reach the log later |
| hold the chain's clock back meanwhile | a stranger with a silent chain could keep every contract's time seconds behind, also in transactions |
| have calls wait for the errand's end | a stranger could fill the server's places for calls, and a closed block would still need an answer |
| limit the rule to transactions | it is a weaker promise, and contracts' views would stay wrong |

**Cost.** Up to three small writes for each errand in the server's store.

**What is left.** A header's time says nothing of errands, and the manual sends those who read headers or logs to `getErrand`. A contract that an errand reaches only through others was [a later bug](lapse-shown-through-an-unlisted-account.md). Errands that a server had followed before this release have no notes.

**Test.** `TestNoCallSeesAnErrandsEndWhileItMayStillCommit`, which also restarts the server.
