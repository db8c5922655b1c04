# An executor deleted history that it could not read just then

**Found by** reading the code, and then by a test of the operator's tools, whose bucket said "NoSuchKey" during one lookup.

**How it showed.** One EIO deleted a segment, and a lost manifest deleted all of them. An archive that was wrong for a
while cost a gap for good, unless a peer or a replay could fill it.

**Cause.** Damage was made a gap, and the files were dropped at once.

**Fix.** Lost segments stay until history has no gap. When no peer can help, a `Salvage` reads the segments that the
index does not use, and offers their records as a peer would, checked against the root at the gap's end. So the index
can be made again from the segments.

**What lost.** Indexing old segments in place would believe those of a replica that had gone wrong, and overlapping
blocks would make later gaps too small. A gap can begin with empty slots whose record lies in a segment that is in use;
the first version left that open.

A search that finds nothing rested for a minute at first, which is long after one wrong answer; it rests from 2 s up to
5 minutes.

**Cost.** Salvaged records are written again. An executor without peers reads its unused segments before it starts a
replay.

**Test.** `TestALostIndexIsMadeAgainFromTheSegments`, `TestASegmentThatCouldNotBeReadForAWhileIsNotLost`,
`TestAnotherHistoryIsNotSalvaged`, `TestHistoryComesBackFromAnExecutorsOwnSegments`.
