# A sequencer's early copies were never read, and a restore passed over a lost segment

**Found by** the work on early copies, which left both as known issues.

**How it showed.** A byte that changed in the archive's copy of a segment stayed wrong for as long as that segment was on the disk, which on a quiet network is years. And if a closed segment was gone with all its pieces,
`restore` said nothing, and left out the pieces of the open segment after it.

**Cause.** The scrub's round has only the segments that have left the disk. Early copies were compared with the archive's lists alone. A restore looked for pieces only up to the first number that had nothing.

**Fix.** Early copies have a round of their own, of the same 84 days and with a durable cursor. It compares each copy and piece with the disk, and uploads a damaged one again under its name.
It does so only if the disk's segment is sound. A closed segment's file must also be damaged by its own checksums, since a copy of the disk may have sealed other bytes under that name.

A restore looks for pieces 16 numbers past the last that it has found, and names each number of which the archive has nothing though it has a later one.

| option that lost | why |
|---|---|
| Upload under a name with a digest, as a move does | Of two files of one length, a restore takes the earlier, which is the rotten one |
| Read a copy at each comparison of the lists | That is 64 MiB every 84 s. A test that asked for a repair within 90 s was replaced by one that holds the promised 90 days |
| A turn by the clock, without a cursor | A node that is down on a segment's day would miss it for a round |

**Cost.** A sequencer reads up to `keep` bytes from its archive in 84 days, which is 195 MiB a day by default (computed), beyond its budget. A restore takes 15 more lists. The file `copies-read.v1`.

**What no restore can see.** A loss of the archive's newest files, or of over 15 segments in a row before the open one.

**Tests.** `disklog/recheck_test.go`, and `TestARestoreNamesAClosedSegmentThatIsGoneWithAllItsPieces`.

**What the fix missed.** A test on real processes deleted only a closed segment's file. Its pieces end at the last pack before the close, so 448 slots were left out, and `restore` named nothing.
Pieces no longer stand for a segment that has a later one: `TestARestoreNamesAClosedSegmentOfWhichOnlyPiecesAreLeft`. A file that is cut short, and rot in a closed segment's spare pieces, still go unnamed there. `recover` then says which slots no sequencer has.
