# A storage node that was cut off from the log was ready, and overstated redundancy

**Found by** tests of the operator's tools and of storage.

**How it showed.** With two of four nodes cut off from the sequencers nothing committed, while `/readyz` was 200 and `status` said healthy. A node that
had stopped following reported 4 of 4, and the highest figure wins.

**Cause.** A node measured itself and its peers against its own head, and nothing told it that the head had stopped.

**Fix.** `Follower.Current` says whether a slot came lately and was new. Readiness and fitness need it, and signing and serving do not. A node that is not
current reports no figure. `status` does not blame storage while the log stands.

**What lost.** Comparing the slot's time with the clock alone: a wrong clock would make a sound node unready for good. So a slot also counts as new once its age has
been steady for a while, which it is not in a node that catches up. A figure of 0 in place of none: every pause of the log would raise `RedundancyCritical`.

**A wrong guess.** That the age of new slots is always steady. A log that is dated in the future runs slow on purpose, and the simulator's seeds 405 and 785
had storage unready for as long as that lasted. So a slot from the future may grow older at any pace.

**Cost.** No storage node is ready, and there is no figure, from 4 s after the log stops.

**Tests.** `TestANodeThatIsCutOffFromTheLogIsNotReadyAndGivesNoFigure` in `internal/storage`, and `current_test.go` in `internal/core/follower`.
