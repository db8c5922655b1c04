# A checksummed address gave another party's account

**Found by** a test of the manual as a newcomer follows it.

**How it showed.** `partyAccount` of the TypeScript client gave one account for an address in lower case, and another for the form that wallets show. Money sent to the second would have reached no contract.

**Cause.** Only lower case was taken for an address. Any other name is hashed.

**Fix.** It lowers a name that has the form of an address, as the command line and the package for viem do.

**Cost.** The function does not know whether the home is an EVM chain. So a Go chain that names its parties by addresses must write those in lower case. `app.PartyAccount` stays exact, since calls in old slots have used it.

**Test.** "a party's account is the same for a checksummed address", in the client's `errands.test.ts`.
