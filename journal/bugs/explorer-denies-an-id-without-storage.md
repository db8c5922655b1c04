# The explorer denied a committed payment while storage was down

**Found by** a test of the clients, in a browser. With the storage nodes killed or paused, a search for a payment's id led to an account's page that said "no chain that answers
has ordered this id". The same gateway's `Lookup` said that it had committed. A reader might pay again.

**Cause.** Any chain can claim any id, so the explorer believes a claim only once storage bears it out. It dropped the fetch's error, and so took "could not read" for "not there".
The account's page then made its claim without any lookup: it also said so when it was reloaded after the id had been ordered.

**Fix.** A claim that storage refutes is dropped as before. One that cannot be read is listed as `unread`, and the search stays on the submission's page, which names the chain and keeps
asking. That page now also keeps asking while a chain is silent. An account's page makes no claim about ids, and links to the submission's page.

**What lost.** Failing the request when a fetch fails: one lying chain could then end every search for an account.

**Cost.** Beside a chain that claims every id at a place that cannot be read, a search for an account takes one more click.

**Tests.** `TestAnIDWhoseBatchCannotBeReadIsNotDenied` in `internal/process/explorer` fails without the fix. The browser's test is "does not deny an id whose batch cannot be read".
