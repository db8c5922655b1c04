# A near link that had once seemed far stayed striped

**Symptom.** On twelve machines 2 ms apart, nodes reported striped links, up to 16 at one executor. One gateway's loop spent a tenth of its time in writes of striped links, which cannot be handed to another thread.

**How it was found.** In the profiles of [the peak for minutes](../peak-for-minutes.md).

**Cause.** A link is far if TCP's least round trip is 10 ms or more. That holds for a near one too, while all its few packets have met a busy machine, as when all nodes start at once.
The next quick answer mends the round trip, but nothing ended the striping. A link that had sent a packet again kept it for two minutes, and any other for as long as its connection lasted.

**Fix.** Striping ends once the link is near and nothing waits in its queue. `TestALinkThatTurnsOutToBeNearGoesBackToOneConnection` shows it.
