# A draft with a salt and an expiry got a second id

**Found by** a test of the clients.

**How it showed.** A job built such a bundle and paid. The owner marked one chain as contended, the job ran again, and it
paid again, in Go and in TypeScript.

**Cause.** The deciding chain is part of the id, and its default came from the registry as the client knew it. `Prepare` also
took the decider and the messages from the state, which the first run changes.

**Fix.** `Build` compares the default with the one that the chains' first entries give, which is the same for every client at
any time, and refuses the draft if they differ. `Prepare` refuses such a draft if a dry run would change its id, and returns
the run.

**Rejected.** Always using the first entries: the released clients use the present ones, so a job that spans an upgrade would
get a second id, and the bundle would often abort for lack of a hold. Always requiring a decider: it breaks every such
program, also on networks whose default never moves.

**Cost.** After such a change of the registry the job fails with `malformed` until it names its decider. A job that relied on
`Prepare` for its messages must keep them.

**Tests.** `TestADraftWithASaltAndAnExpiryNeverGetsASecondID`, `TestPrepareKeepsTheStateOutOfARepeatableDraft`, and their
twins in `once.test.ts`.
