# A snapshot made an observer's false outcomes final

**Found by** a test of the connectors.

**How it showed.** A new observer with another build of the program ran a few slots wrongly, saved them, and then took a snapshot.
Its later roots agreed, so it served the false outcomes as final, also after a restart with the right build.

**Cause.** History joined runs of records by their slots. Nothing checked that the records which fill a gap lead on from those
below it, and an agreed root was taken to vouch for all earlier slots, across gaps too.

**Fix.** An observer tells only records that lead, root by root, to its present state.

- `Store.Add` compares the roots where a run meets the beginning of a gap. If they differ, all becomes a gap and is fetched again. Executors gain this too.
- An observer serves nothing below a gap.
- At its start it forgets the records past its saved state. A crash can leave those, and they were served in place of what it then ran.
- A snapshot drops the slices that still waited for signed roots.

**Rejected.** Cutting history back when a snapshot is adopted: a state can also be replaced at the start, and a crash can come between
the two steps. Exiting on a difference: the build that made it may be long gone, and the state is right.

**Cost.** After a snapshot, an observer's older history is unavailable until the gap is filled. A folder in which an earlier release has already closed
such a gap is not checked again.

**Tests.** `TestASnapshotMakesNoFalseOutcomeFinal` and `TestAnObserverForgetsTheOutcomesPastItsState`.
