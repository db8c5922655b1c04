# Filling a gap in history ran past the disk's reserve

**Found by** a reading of the backfill, and reproduced on a simulated disk.

**How it showed.** A backfill went on writing after the disk was down to the room that is kept for checkpoints.

**Cause.** The room was looked at every 3 s, and a fast link brings more than the reserve in that time.

**Fix.** Each step of a backfill, a salvage or a replay looks at the room again before the next begins.

Lost segments that are larger than the 128 MiB that may be borrowed then waited for room, which has [its own fix](lost-history-larger-than-the-room.md).

**Cost.** Two system calls for each step.

**Tests.** `TestABackfillStopsAtTheReserve` in `internal/executor`.
