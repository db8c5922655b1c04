# One chain took away every account's page, or hid other chains' ids

**Found by** a test of third parties' chains.

**How it showed.** With one looping query, or one chain's executors cut off, every account's page was a 503. A chain that claimed every id made
most searches fail.

**Causes.** All chains' queries were in one read, and the history was dropped with it. A search went by the first chain that claimed the id.

**Fix.** Each chain is read apart, at one exact slot, and one that fails is listed as left out. A claim counts once storage bears it out, and
claims are checked side by side, since a liar can name a slot that takes seconds to come. A page of history that lies outside what was asked is left out.

**Option that lost.** Dropping the chain that a refusal names, and asking again. Each takes 3 s, so two such chains outlast the page.

**Cost.** Two reads for each chain, not two in all. A chain that does not answer makes the page take 3 s.

A lying chain could still fill an account's history, so that others' outcomes came on later pages. [That has its own file](chain-crowds-others-off-an-accounts-pages.md).

**Tests.** `TestOneChainTakesNothingOfAnothersFromAnAccountsPage` and `TestAChainThatClaimsEveryIDHidesNone` in `internal/process/explorer`.
