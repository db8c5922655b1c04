# A damaged checkpoint of an executor's own counted as held

**Found by** a test of lost batches, on real processes.

**How it showed.** After a give-up, each executor in turn found its file `own-…` rotten, and took a peer's snapshot. None wrote the file again, so the state was gone once all were emptied.
A rotten file also hid a sound older one, and was named to the plan of a recovery. One old file that could not be opened kept an executor from writing a new one.

**Cause.** An export has no checksum, and only loading it checks its root. The search went by the heading, gave one file, and failed for any that it could not open.

**Fix.** The name ends in the file's hash, and the search lists every file with what is known of it. Only a sound one spares writing another. A plan is told of none that is damaged.
A start tries all, newest first, and stops for a file that it may not open only when it comes to that one. Nothing is deleted: a name can be taken again only by the bytes that it stands for.

**What lost.** Loading each file to check it takes a second state's memory. A checksum at the file's end is lost with that end, and the file then looks like one of release 0.4.0.

**Left.** A file of 0.4.0 has no hash, so a plan is still told of a rotten one: `TestARecoveryIsNotToldOfARottenCheckpointWithoutAHash` is expected to fail. Leaving all those out would hide sound states.
Rot is noticed only at a start.

**Cost.** An executor that has only files of 0.4.0 writes one more.

**Test.** `TestABadOwnCheckpointDoesNotCount` in `internal/executor`.
