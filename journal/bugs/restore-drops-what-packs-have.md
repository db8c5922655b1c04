# With default settings, a restore dropped all that came after the backup

**Found by** a test of the ways back from a disaster, with archives set up as in the manual.

**How it showed.** Every machine was lost, and twelve sound archives had packs up to slot 3072. `recover` kept slot 205, that of the backup, and 1,798 later payments went.

**Cause.** The log's end comes from the sequencers, and a slot reached their archives only once 16 GiB of newer ones had followed. Every recovery case set `keep = "0"` and segments of 64 KiB, which hid that.

**Fix.** Copying to the archive no longer waits for leaving the disk (`disklog/copies.go`). A closed segment goes there at once, as the very file that its move later finds.
The open one goes in pieces (`disklog/pieces.go`), at the end of each range of 1,024 slots, and whenever the log orders a pack that ended sooner. A restore joins the pieces. Storage already read packs without certificates.

| option | why it lost |
|---|---|
| Restore the sequencers from the blocks in the packs | It costs no bytes, and would serve the archives that 0.6.0 left. But storage finds its packs through the log, and a sequencer's restore sees one archive where a pack needs seven. It takes a new path from stripes through `recover` to the sequencers |
| Close a segment with each pack | No second copy, but 4 million files a year at the peak. The scrub reads one in 5 s, so it would miss its 90 days after four months |
| Write the open segment again and again under one name | A name must never get other bytes, and a bucket with versions would keep each |
| Delete the pieces of a closed segment | No node deletes in its archive, and its key may not |

**Tests.** `TestWithDefaultSettingsARestoreReachesTheLastPack`, `TestARestoreReachesTheLastPackAfter` (a crash, a new disk, an outage, an emptied archive) and `TestASegmentThatWasCopiedEarlyIsNotUploadedAgain`.
The cases `packs-restore-from-seven-archives` and `only-archives-have-the-log` now run with the manual's settings.

**Cost.** A read and an upload for each pack and sequencer, and a list for each segment on the disk at a start. Pieces double the sequencers' bytes until they expire. By the manual's table, which I did not measure again, that is 3% of all that is kept
with submissions of 2 KB, and 12% with those of 400 bytes. The first start of this release uploads up to `keep`. An archive that only 0.6.0 has written stays as short as it was.

**Wrong guess.** I thought that pieces were all it took. A new disk that takes up the archive begins with the number of the segment that was open, and a restore of the earlier disk's backup passed over that file. It now fetches it under a new number.
