# An errand's courier passed for the payer

**Found by** a test that followed the manual as a newcomer. A shop's verified history said `_errand by carol … transfer 700`, and the manual said that the signer has paid. Carol had only carried the errand.

**Cause.** The leg changed its context's signer to the party, but history took the account from the leg.

**Fix.** From version 7 on, history has a commit under its party, so installed clients are right too. Older slots are frozen, so readers also take the party from the leg's first event: `errand.Actor` in the Go client, and so in the command line and the indexer,
in the API's JSON and in the explorer, and `partyOf` in TypeScript and on the explorer's page of a submission. That page had named the courier under "Payments".

An abort stays its courier's. Anybody can claim a party, and could otherwise fill its history.

**Cost.** Version 7 (`CouriersSign`). A courier's history no longer lists its commits. Rows that an indexer has already written keep the courier.

**Tests.** `TestAnErrandsOutcomeNamesItsPartyOnceItCommits`, `TestAnErrandsCommitIsShownAsItsPartys`, `TestAnErrandsPaymentIsItsPartysAndNotItsCouriers`, and both files `errands` among the TypeScript tests.
