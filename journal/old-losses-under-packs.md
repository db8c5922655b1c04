# Do the earlier fixes hold under packs?

**Problem.** Of 300 scripts that had each shown a bug, 33 could no longer be set up at 0.6.0. Twenty waited for shards in the archive, where stripes now go. Their tests in CI still pass, but only on archived shards,
which a network of today hardly has. Several of those bugs had lost data, and packs have code of their own for the same jobs.

**What we did.** We asked each script's question of packs. One bug had come back: [an audit passed a lost pack from memory](bugs/an-audit-passed-a-lost-pack-from-memory.md). None lost data.

Tests without a place are in `internal/storage/packing`, and cases are in `scripts/recovery`. A star marks those that are new.

| script | the question, for packs | where it is kept | result |
|---|---|---|---|
| `no-files-drops-the-index` | Does a lack of descriptors cost a stripe or an index? | `TestAShortageOfDescriptorsCostsNoStripeAndNoIndex`* | no |
| `late-upload-empties-a-segment` | Can an upload that was given up spoil a stripe? | `TestAnUploadThatWasGivenUpReadsNoFurther`, and the archive's `TestATryPublishesOnlyItsOwnDraft` | no |
| `new-index-waits-for-a-dead-archive` | Does a new index sign while its stripes cannot be checked? | `TestANewIndexSignsBesideADeadArchive`* | yes |
| `unmounted-archive-is-created` | Is anything lost if all archives look empty for a while? | `TestArchivesThatAllLookEmptyForAWhileLoseNothing`*, and the archive's `TestAFolderThatGoesAwayDuringAPutIsNotMadeAgain` | no |
| `torn-catalog-loses-batches` | Or if every node loses its lists, and half their indexes? | `TestEveryNodeBearsTheLossOfItsListsOfWhatIsArchived`* | no |
| `old-disk-shortens-the-archive` | Does a snapshot from amid a pack change an archived stripe? | `TestAnOldDiskChangesNoStripeInItsArchive`* | no |
| `false-damage`, `false-damage-after-compaction` | Do sound nodes report damage after a light load? | `TestSoundNodesReportNoDamageWhateverTheLoad`* | no |
| `loss-stalls-at-lost-slots` | Can lost packs beside lost slots be given up? | `packs-lost-beside-lost-slots`* | yes, and packs go on |
| `plan-cuts-back-to-an-old-batch` | Do lost old packs make a plan undo later work? | `packs-lost-cut-no-later-work`* | no |
| `plan-keeps-slots-without-batches` | Do chains go on if the archived slots reach past the last pack? | `packs-restore-from-closed-segments`* | yes |
| `emptied-archive-counts-as-held`, `lost-archive-counts-as-held`, `lost-catalog-counts-as-held` | Does a node count before its stripes are back, also with its budget spent? | `TestALostArchiveIsNotCountedUntilAllItsStripesAreBack`*, `TestANodeSoonFindsItsArchiveEmptiedOrSilent` | not past the probe of every 5 s |
| `later-disk-hides-archived-batches` | Does a disk that began without its archive hide earlier stripes? | `TestADiskThatBeganWithoutItsArchiveHidesNoStripe`* | no |
| `new-index-undoes-a-repair` | Does a new index go back to a rotten stripe? | `TestANewIndexKeepsAMendedStripe`* | no |
| `second-archive-is-not-taken-up` | Does a new disk adopt a refilled archive? | `TestANewDiskAdoptsAnArchiveThatHasReplacedALostOne`* | yes |
| `unreadable-index-file-is-never-mended` | Are stripes rebuilt if none can be read, so that none shows the archive to be up? | `TestStripesThatAllCannotBeReadAreMadeAgain`* | yes |
| `audit-passes-from-memory` | Does an audit pass a lost pack? | `TestAnAuditSoonPassesNoBatchWhoseStripesAreAllLost`* | **it did** |
| `one-bad-file-forgets-the-archive` | Does an unreadable stripe cost more than itself? | `TestUnreadableStripesOfDifferentPacksCostOnlyThemselves`* | no |
| `restore-on-a-tight-disk` | Does a new index on a disk that is full of packed shards make room? The script copies archived shards, and finds none | `TestANewIndexOnADiskThatIsFullOfPackedShardsMakesRoom`* | yes, also on processes |
| `rebuild-fills-its-own-disk` | Its disk has 48 MB above the reserve, which is less than a pack's shards. So it is full for 1 to 2 s before each pack, and the script gave up. It does not stay full | `TestTheDebtsOfALongHistoryTakeLittleRoom` in `storage` | right without that check |

The others have nothing to do with packs. We mended a copy of each script that could be, and ran it once.

| script | why it could not be set up | where it is kept | result |
|---|---|---|---|
| `recipe-migration-stops-chain` | The manual's pages have moved | `TestAKeyThatFitsOneTableFitsAll` | right |
| `leg-passes-for-a-transaction` | `harborlineChain` needs the network's id | `TestALegsCallHasNoNonceOfAWallet` | right |
| `server-takes-over-a-leg` | The same | `bundles.test.ts` in `evm/viem` | right |
| `overdrafts-fill-the-pool` | The chain now empties the account before the overdrafts come, and the pool refuses those | `TestOverdraftsGetOnlyTheRoomOfThoseBehindGaps` | the script no longer reaches the bug |
| `abandoned-era-spoils-a-restore` | `restore` needs `--real`, and refuses while it reaches the first site | `TestARestoreEntersNoEraThatItsLogHasOverrunUnlessThatIsNamed` | right |
| `session-pays-after-its-end` | The payment did not wait. It does if the stopped chain decides, and the bundle has a second's start | `TestACallThatATimerWakesSeesThePresentTime` | right |
| `own-order` | A withdrawal ends its first bundle | `resolve/order_test.go` | its two variants are right |
| `executors-ahead-of-the-log` | It starts sequencers from plain copies, and they wait, as the manual says | `old-disks-hide-a-loss`, `old-disks-run-a-second-log` | by design |
| `bun-cannot-pay` | The machine lacked Bun | nowhere: CI has no Bun | right, with Bun 1.5.0 |
| `one-zone-of-three` | It has the default quorums, which do not bear that | the workload `three-zones` | not run |
| `rolling-upgrade-is-an-outage` | It needs more cores, and is about 0.4.0 | `scripts/upgrade last` | not run |

**Do the new tests bite?** We planted four mistakes: every error counts as a missing file, a node always holds what it signed, a new pack's stripe counts as lost, and no refusal is a strike. Eight tests failed, and the audit's without its fix.
The tests of empty archives, lost lists, false damage, the later disk and the full disk met none of those, and we have not seen them or the new cases fail.

**Wrong guesses.** Three of the first four failures were the tests' own. The scripted gateway sends no batch twice, so one that came just after a start had rushed the log was never ordered. And a node that is ready may lack a stripe
of a pack without batches, or of one that it did not sign.
