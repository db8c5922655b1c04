# A lookup said `pending` of a bundle that had committed

**Found by** a test that checked its record of requests against the promises.

**How it showed.** After a verified commit, with executors that ran ahead or were replaying, `Lookup` said that there was no outcome yet.

**Cause.** "Not found" waited for the barrier and for executors that had come far enough. "Open" was taken as of any slot.

**Fix.** One function settles both. "Open" needs the newest slot, and not the chain's last with work: a bundle can end in a slot
that has no section. An idle executor that is asked about an open id asks for slots, as it does for an unknown one. The gateway's own
search for a saved copy still takes any slot, since it wants only the place and checks that in storage.

**Cost.** A chain that is over 3 s behind gives `unavailable` where it gave `pending`.

**Test.** `TestWhatHasEndedIsNotCalledOpenByExecutorsThatTrail`.
