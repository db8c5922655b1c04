# A client read the log for minutes, while a late chain had its answer

**Found by** a test that resent 43,000 old bundles on crowded cores, with history in archives. About 1% ended as `timeout`, though the same ids alone were answered at once. (The figures are that test's.)

**Cause.** One chain answered the gateway over a second late, so the commit came with the log's proof in its place. The client then read old slots for as long as that took, and asked nobody else.

**Fix.** Once the reading of a commit has lasted 10 s, both clients look the id up on all its chains too, at intervals that double. A verified commit from all of them ends the call.

**What lost.** Sending the bundle again: that ends the reading, so a chain that answers lookups and denies gateways could keep any from finishing.

**Cost.** About three lookups for each chain within the default timeout, and only beside so long a reading. An abort's reading is unchanged, since one chain's abort proves nothing of the others. The first test's load was not run again.

**Tests.** `TestAChainThatWasOnlyLateEndsTheReadingOfItsCommit`, and its twin in `endings.test.ts`.
