# A call that a liar had declined or called saved ran after a later one

**Found by** a test of the clients' order, after [an earlier fix](saved-on-a-liars-word-runs-late.md).

**How it showed.** A gateway declined stored bytes, or called them saved until the caller gave up, and kept them. The signer's next call, in another lane, committed. Then the first did.

**Cause.** Only a call that got no word at all counted as a stray. Neither word has a proof.

**Fix.** Each call whose bytes have left, and that ends without an outcome, is a stray (`strays.go`, `strays.ts`). If it was called saved, the first call that cannot keep it out has the log read, and goes on if it is there.
A leg whose signature is false is no stray, or anyone could stop a signer through a relay. Parsed bytes that outlive a lifetime are refused unsent, like the client's own.

| what lost | why |
|---|---|
| Counting `Submit`'s own retries as given up | Built. Calls at once through an agent failed as `out_of_order` |
| Reading the log at each timeout | A stopped chain would cost a read for each call, though most are in one lane |
| Believing a decline that two gateways give | Both have the bytes then |

**Cost.** [An honest decline](honest-decline-stops-a-signer.md) looks the same. A call that cannot keep the declined one out ends as `out_of_order`, until that one is sent again and saved, or is a minute past its expiry.
So it is if either has no position, or if calls in several lanes were declined at once. Calls that the client signs as it sends are not affected among themselves. `ForOthers` and `verifySaved: false` still opt out.

**Tests.** `client/given_up_test.go`, and its twins in `line.test.ts` and `endings.test.ts`.
