# One bad byte stopped all of an observer's new feeds

**Found by** a test of the connectors.

**How it showed.** After a bit was flipped in the newest file of changes, a new follower got 36 restarts in 45 s and no cursor. Nothing was logged.

**Cause.** A position is sought from its file's start, so none past the damage was found, until 8 MiB more began a new file. Damage in the checkpoint did the same: the feed
read it beside the core, which never heard of it.

**Fix.** A search that meets damage in the last file begins a new one, and logs that. The next checkpoint, within 15 s, lies in it. A feed tells the core of a damaged checkpoint,
which is then written anew from memory.

**Rejected.** Deleting the damaged file: followers that are past the damage would restart too. Stopping the observer: its state is sound.

**Cost.** None.

**Test.** `TestDamageStopsNoNewFeed`.
