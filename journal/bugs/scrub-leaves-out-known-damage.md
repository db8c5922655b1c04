# The archive's scrub vouched for files that it had reason to doubt

**Found by** a test of storage, by reading. Each way then showed in a test.

| how it showed | cause | fix | test |
|---|---|---|---|
| After a restart, a node vouched for a file whose rot it had reported | A start told the owner again only of missing files. A crash before the index's flush forgot the rest | A start reads each partly rotten file, and names each wholly rotten one | `TestAStartTellsOfKnownRotBeforeItVouches` |
| A lost file came back, was read, and went again unreported | No list had it meanwhile, so its loss was no news | A read of such a file that succeeds is repeated by the scrub, which tells the owner if it then fails | `TestALostFileThatWasReadAndWentAgainIsReportedAgain` |
| After a lost catalog, the loss of a file that shared its number was never reported | Readers used the likeliest file, but it was not entered | It is entered, as a log that takes up an archive does | `TestTheLossOfOneOfTwoFilesOfANumberIsReportedAfterALostCatalog` |
| Objects that Intelligent-Tiering had archived counted as readable | A list gives the class and not the tier | That class counts as locked, so its files are asked for | `TestABucketListsColdObjectsAsLocked`, against a mock |

**Options that lost.** Naming a partly rotten file whole would make debts of its sound records. Reading the wholly rotten ones would read a garbled archive through at each start.

**Cost.** Each start reads the partly rotten files, for good. Questions for locked files now count toward the scrub's budget, so an archive in a cold class gets about 32 lists a day in place of 1,000 (by arithmetic).

**Left.** A node cannot tell its own earlier key from an earlier holder's, who may have lied. So after `member new-key`, a new index fetches the archived batches again. That costs time and room, and `restore --archive-of` overrides it.
