# A sequencer that was long down read every missed slot before it voted

**Found by** a review of what [leaping](../leaping.md) had left open.

**How it showed.** It reads some 2,000 slots a second, so by arithmetic a week's absence kept it from voting for hours. The network bore one fault fewer meanwhile.

**Cause.** The missed slots are how an old disk shows, so a trusted disk never leapt.

**Fix.** A disk's age matters only if the node has to sign without having seen its nonce in a final slot. While the log runs, peers put that nonce into every page. So a node that
is over 4,096 slots behind fetches a recent page while it reads on, and leaps only if the page has its nonce. It then signs by the usual rule.

Leaping at once and distrusting the disk (not built) would make the node wait for all six peers, if the log stopped just then.

**Cost.** Such a node has a gap until it has backfilled, as an emptied one has. It is ready meanwhile only while a quorum has the whole log.

**Left.** While the log stands, it reads every slot, as it must.

**Test.** `TestASequencerThatWasLongDownLeapsOnlyToItsOwnNonce`.
