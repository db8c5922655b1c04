# An observer exited on a full disk

**Found by** a test of faults on real processes.

**Cause.** The core waits for room, as an executor does. But the observer's own log of changes stopped the process at any failed write, and so did the files that it writes at its start.

**Fix.** A write that finds no room is kept and tried again (`room.go`). Meanwhile the uplink fetches no more of the log, which bounds what piles up, and the newest slot that clients see stays where it was.
The observer says so in its log, and in its refusals once it is 5 s behind. A start waits for room too. The log of changes now writes at an offset, so a second try overwrites what the first has left.

| option | why it lost |
|---|---|
| Drop the kept changes, and go on | Every follower would need the whole state, and could get it only after the next checkpoint |
| Stop the core, and start it again | Clients' connections would be refused without a reason, and a large state takes long to load |
| Sleep inside the event | All questions would hang |

**Elsewhere.** A feed that found no room for its copy of the state ended with the system's error. It now gets `unavailable`, which clients and the indexer retry.
By their code, the indexer writes no file and retries PostgreSQL's class 53, which has `disk_full`, and a courier writes nothing.

**Cost.** None while there is room.

**Tests.** `TestAFullDiskDoesNotStopAnObserver`, which was expected to fail, and `TestAnObserverWaitsForRoomAndItsFollowersMissNothing` on a small disk of its own.
