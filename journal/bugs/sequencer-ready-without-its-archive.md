# A sequencer was ready while it lacked the slots of a lost archive

**Found by** a test of the operator's tools, on real processes.

**How it showed.** Each of four sequencers in turn got an empty archive, and the operator went on only when all were ready and `status` said healthy. The old log was then
gone for good, and saved payments could not be fetched. In simulated time the same happened with no archive, when each lost one segment from its disk.

**Cause.** Readiness asked only about the newest slots. [Storage nodes](ready-with-an-empty-archive.md) had been mended, and sequencers had not.

**Fix.** A sequencer is ready, and fit for a change of members, only while

- its archive is vouched for, or all its segments are on the disk;
- it has looked for its pages in every segment that was newly reported lost, or was missing at a start;
- every page that was found damaged has been written again, or has proved sound. `harborline_sequencer_damaged_pages` counts the others.

It votes and serves all the while. The look through suspect segments no longer rests between its steps: at 1 MiB a second, an archive that had only been unmounted would have kept the
node unready for days. The first damaged page is read again each second, so a repair that no peer can help with ends when the file is back.

**What lost.** Waiting for every suspect: the patrol names a lost file again and again after its pages are mended, so readiness would have flickered.

**Executors** are ready without their old history, and stay so. With all three archives emptied at once, they got it back by replaying the log.

**Cost.** From 20 s into an outage of their archive, or after a start within one, sequencers are not ready. A rolling restart and a change of sequencers then wait. So they do
for good if no sequencer has some page, which a successor could not get past either. Rot inside a file is still known only once something reads it.

**Tests.** `internal/sequencer/whole_test.go`, and `TestHistoryOutlivesTheLossOfEveryExecutorsArchive`. `TestANetworkOnAFolder` and its twin on a bucket required a sequencer to be ready
without its archive, which is this bug. They now stop another, so that every slot needs its vote.

## With the index lost too

**Found by** a review of storage, on real processes. A sequencer that had lost every other archived file and `index.v1` was ready after about a second, with 2 of 35 pages repaired
(the reviewer's figures). Done to each in turn, that lost old slots for good.

**Cause.** The look through suspect segments chose pages by their index entries. A lost entry names no suspect segment, so the look ended without its page.

**Fix.** Every pass also reads each page whose entry lies outside the log. Wanting only segment 0 lost, since it misses garbled entries.

**Cost.** Such a node is unready until it has every page: 25 s in the reviewer's run.

**Test.** `TestASequencerThatLostArchivedFilesAndItsIndexIsReadyOnlyOnceItHasEveryPage`, with the index deleted, zeroed and garbled.

## With a wrong entry that points into a sound segment

**Found by** reading the fix above, and then shown in simulated time. With one archived file lost, and its page's entry pointing into another, the node was ready with no page repaired.

**Cause.** The look still believed any entry that lay within the log.

**Fix.** Pages follow each other through the segments. So entries that hide all of a segment's pages must go back, or skip a segment, somewhere. A pass reads the pages on both sides of
each such break. One damaged page is enough, since its repair reads both its neighbours.

**What lost (reasoned).** Reading every page after a loss, or two in each segment: a large archive would keep the node unready for hours or days. A checksum in each entry changes a released format.

**Cost.** A repair also breaks the order, so each later look through suspect segments reads up to four more pages for each repaired stretch.

**Test.** `TestAWrongEntryThatPointsIntoASoundSegmentHidesNoLostPage`.
