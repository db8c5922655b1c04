# Large packs fell behind the log without a bound

**Symptom.** After four minutes at the peak on 12 hosts, packs covered under a third of the log. Their drafts took gigabytes, and the bundles' p99 rose until work was refused.

**How it was found.** By a test of the peak for minutes. All earlier runs had ended before the first pack was ordered.

**Cause.** Each delay added work. Once an offer was 30 s old, every member copied the whole pack from its builder. A copy ended after 60 s however well it went, and began again at its first row.
No job ended when it became needless. After 120 s a second member built the same range. Slots slowed under all that, so the next packs were larger.

**Fix.** [Packs are made in another way](../packs-in-lots.md). `TestALargePackIsOrderedInItsTurnIfItsBuildersLineHasRoom` failed before. `TestABacklogMakesNoPackDearerAndShowsAsLag` counts the passes over each pack of a backlog.
