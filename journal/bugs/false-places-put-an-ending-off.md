# One lying chain kept an abort or an expiry from its sender for ever

**Found by** a review of [the commits that the log tells](commit-without-an-answer.md), with real processes and one chain's executors patched to lie.
The reviewer saw it in the release before those changes too.

**How it showed.** `Submit` ended in `timeout` after 40 s. Beside a chain that was only mute it took 3.5 s for an abort and 6.3 s for an expiry
(the reviewer's figures). The liar signed commits at false old places or, for a bundle that had expired unsent, at ever newer ones.

**Cause.** The gateway let a chain's unproven word decide which proofs it tried. Twelve failed tries barred a leg for good, whoever had
named their places, so false ones barred the true one. And the expiry was tried only while no place was on offer.

**Fix.** An honest chain gives an id one place, so only the first that its executors sign is tried, until they are replaced. That bounds the work, and
the limit on tries is gone. The expiry competes with named places, and the earliest proof goes first. A true copy still wins,
since no proof of the expiry holds before that copy's deadline. A named place where the log cannot be read waits for all else that can be tried.

**Rejected.** A budget of tries for each chain that names places: a second place from one chain is a lie, and worth no read.
Offering the expiry only against places past it: a late resend would still wait a whole deadline for a false place.

**A wrong guess.** Putting the unreadable place last was not enough. No slots were hurried during a read, so on an idle network the true place's deadline
did not come, and the false place was tried again.

**Cost.** A chain that signs a false place first counts as mute for that bundle's commit by the log. A bundle has one read at a time, so a false place
whose slots no sequencer serves can delay its ending by the 15 s that the read takes to fail.

**Tests.** The three in `internal/gateway/false_places_test.go`.
