# Three wrong assumptions about buckets

**Found by** an earlier study, which compared the code with S3's documentation. None was tried on AWS, and the tests use mocks.

| how it showed | cause | fix | test |
|---|---|---|---|
| Under Intelligent-Tiering no file got cheaper | Any `GetObject` moves an object to the dearest tier, and the scrub read a byte of each at every listing | Once a bucket has shown that class, the scrub asks with `HeadObject`. It reads if that fails, or shows the object as archived | `TestAFileThatAReadWouldMakeDearerIsOnlyPeekedAt`, `TestObjectsInIntelligentTieringArePeekedAtWithoutARead` |
| Without `ListBucket`, a node uploaded its era's registry every 30 s for ever | The note of its entry failed, and both steps were repeated | Only the failed step is. Where it cannot list, it asks for the registry by name first | `TestAnEraIsUploadedOnceWithoutTheRightToList` |
| After an archive was copied, a node could take an earlier disk's files | Files of one number were ordered by their times, which a copy changes | A file that follows others of its number gets a note, whose name gives its place | `TestTheLastDisksFilesAreTakenThoughTheArchiveWasCopied` |

**Options that lost.** `HeadObject` for every file would not show that reads are refused, as when an encryption key is disabled. A time in each segment's name needs a new catalog, and trusts clocks.

**Cost.** A run's first move lists the archive a few times, to learn whether another disk has come further.

**What remains.** Files of earlier releases, and those that were archived while lists failed, have no note. [A restore takes them all](restore-trusts-times-and-paths.md).
