# A key without funds made an untrusted chain's payments abort

**Found by** a test that followed up leads. With 2,500 in a chain's escrow, 1,000 false claims of 99 a second made 14 to 18 of the owner's 20
payments abort (that test's figures). So did one claim on all of it, in a bundle with a third chain that was down.

**Cause.** A receiving leg takes from the escrow before the sending leg has run, and holds that until its bundle ends. [Claims](../claims.md) has
what was tried before.

**Fixed in part.** Until the sender has run, nothing tells a false claim from a true one. But a true one that has to wait soon has the sender's yes
in the log, and a false one never does. Under version 3 of the rules, a waiting leg whose bundle lacks only its yes goes first when a hold ends. Under the
same flood all 20 payments commit.

**Still open.**

- The claim beside a silent chain. It holds the escrow until the deadline, and a yes cannot be taken back. Making it wait for the third chain's yes would
  deadlock two chains that each take from a counter.
- A payment whose sender is the deciding leg, as a pool's is. It has no yes to show, and queues with the false claims.
- A payment that needs more than the flood frees in one slot, since claims refill the rest.

**A second attempt** at the first of those. The claim lasts only because its paying leg decides, and so never runs. We had a deciding leg that lacks its turn
after 10 slots run at once, and say no if it failed. The test then passed, but the change was dropped for two reasons, both staged:

- One more bundle defeats it. It credits the claimant without funds, beside the same silent chain, so the early run has to wait, and the funded bundle aborts as before.
- An honest bundle whose other chain was 12 slots late failed as `insufficient`, though it had its funds by its turn.

By argument, having the escrow's leg wait for all other legs that do not decide would deadlock a withdrawal from a pool, which takes from two escrows. A cure
needs a new kind of verdict, by which the holder asks the deciding chain to give up.

**A third attempt** answered both reasons. In a bundle of three or more chains, a deciding leg that lacks its turn after 20 slots runs once, and says a retryable
`conflict` unless that run succeeds without waiting. The funded bundle then committed, also beside the unfunded credit. It was dropped for what three staged cases showed:

- The run holds nothing, so one coin backs any number of claims. Nine claims of 1 on an escrow of 9, with 1 on the paying chain, kept the funded bundle out as before.
- So did a claim whose deciding chain was the silent one, with a leg of 1 on the paying chain.
- An honest bundle whose funds were 25 slots late aborted, and commits today.

**Cost.** A small leg that is not yet confirmed elsewhere can wait behind a large one that is.

**Tests.** `TestAFloodOfSmallFalseClaimsKeepsNoFundedBundleOut` in `internal/executor/resolve`. `TestAFalseClaimBesideASilentChainKeepsNoFundedBundleOut` and
`TestAFloodOfSmallFalseClaimsKeepsNoOtherPaymentOut` are expected to fail. There a payment of the whole counter aborts under 16 claims a slot. Under 8 it committed, some 20 slots late.
