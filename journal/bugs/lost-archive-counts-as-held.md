# A storage node counted as holding an archive that it had lost

**Found by** a test of storage, which emptied one archive after another, each time that redundancy was whole.

**How it showed.** The node mended one segment a minute, and all the while the figure was 4 of 4. With its catalog deleted it noticed nothing. After a restore
that mixed two disks' files, or took another node's, it claimed shards that it could not read.

**Cause.** What a node told of its holdings counted only debts, and nothing compared the index with the files.

**Fix.** A node vouches only while the archiver does, and while no suspect record waits to become a debt. The archiver cannot know what the index
expects, so the node also sweeps: it reads the last record of each segment by the index, and makes debts of the segments that fail. A sweep follows
any new debt of an archived record, a catalog that lacks the segment which the index last saw archived, and the first start on an index of version 1.
That last one mends folders that were harmed, and lowers the figure only if it finds something. Records with another seat's shards count as damage.
When the log renumbers files, the index is made again.

**What lost.** Sampling the index against the archive every 2 s: it repeated the archiver's probes. A sweep at every start: its pass over the index grows with history.

**Cost.** One pass over the index and one small read for each segment, for each sweep. The figure is lower while an archive is down, and signing goes on.

**Tests.** `TestALostArchiveDoesNotCountUntilAllOfItIsRebuilt`, `TestOneMissingFileHasAllOthersChecked`, `TestAnotherNodesSegmentsDoNotCountAsOwnShards`
and `TestAnIndexOfVersion1IsComparedWithItsFiles` in `internal/storage`.

**The sample at a start missed the oldest files.** A test of this fix gave three of four nodes in turn an archive without its oldest 30
of 103 files. All were ready with whole redundancy, and saved payments were lost. The stride was rounded down, so the oldest files were
in no sample. It now runs from the newest to the oldest (`TestAStartChecksTheOldestArchivedFileToo`).

**Three more** were left at first. [A census](archive-was-only-sampled.md) has since fixed the first two, and [the third is fixed](throttled-archive-counts-as-damaged.md) too.

| what | what we meant to try |
|---|---|
| A loss that lies between two samples counts as held until the patrol comes to it | list the archive at a start, and compare names and sizes with the catalog |
| Readiness waits for 64 reads in a row: 54 and 62 s with a bucket that takes 1 s, by that test's measure | the same listing |
| With 60% of reads failing at random, three failures beside a witness that answers make a sound file bad | count only errors that are the file's own |
