# Honest nodes were called `unverified` during a rolling upgrade

**Found by** a test of upgrades, with `scripts/upgrade 450da15 rolling`.

**How it showed.** We ran five rolling upgrades on processes, with clients of both releases that sent, read, looked up and listed. In the three quick ones every `unverified` came from
[the released client](outdated-client-says-unverified.md). Two paused halfway for 75 s, and had a TypeScript client too. In one of those, the current Go client gave it
for 73 provisional reads. Reading the code showed a second way, which no run met.

**Causes.**

- Go held a provisional answer to the age of the gateway's final header, and took an old one for a forgery. It then avoided that gateway for a minute.
- An answer's header can have an amendment that the client lacks, as the switch of rules is. If the gateway stopped before it had given its registry, Go kept the verdict `unverified`. TypeScript did not.

**Fix.** Both are `unavailable`, and are retried.

**Option that lost.** Giving the provisional answer, as TypeScript does. The header's age is what makes Go leave a gateway that is cut off.

**Left.** A final answer beside a header that is over a minute old is still `unverified`, as the manual says: the client cannot tell that from a gateway that hides a change of keys. No run met it.

**Cost.** A gateway that claims an amendment and never shows it is avoided like one that is down, and not like a forger.

**Tests.** `TestAProvisionalReadOfALogThatStandsIsUnavailable`, `TestAGatewayThatBreaksBeforeItShowsItsRegistryHasNotLied`.
