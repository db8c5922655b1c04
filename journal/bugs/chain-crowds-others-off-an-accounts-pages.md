# A lying chain pushed other chains' outcomes off an account's pages

**Found by** a test of the fix that keeps one chain from taking away an account's page in the explorer.

**How it showed.** A chain answered each listing with an empty stretch of one slot, or with a page of invented outcomes. The account's page
then had nothing of any other chain, and neither had each older one.

**Cause.** The pages have one order over all chains, and end where the first chain's listing does, so that they leave nothing out. That was
the only way to an outcome. An honest chain gives such listings too, so the liar cannot be told apart.

**Fix.** Below its rows, a page has the next outcome of each chain that has none among them. It also links to pages of each chain alone,
which no other chain has a say in.

| option | why it lost |
|---|---|
| pass over a chain that lists nothing | it can as well invent outcomes |
| a cursor for each chain, and a share of each page | honest accounts' pages would no longer be in the order of time |

**Cost.** A page can have one more row for each chain. It asks nothing more of any.

**Tests.** `TestAChainThatEndsEachPageHidesNoOthersOutcomes`, and the browser's test of an account's history.
