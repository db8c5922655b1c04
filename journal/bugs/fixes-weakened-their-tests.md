# Fixes left some tests weaker than they were

**Found by** a comparison of the tests with those of release 0.4.0.

**How it showed.** It did not. Made strict again, none of them found a bug.

| test | what it had lost | now |
|---|---|---|
| the simulator's clients | nearly every number was lasting, so no mark was ever forgotten | only an open call of the same lane counts, by `wire.KeptUntil`, which the Go client uses too |
| `TestAMarkOutlastsTheCallsThatItOvertakesThoughTheLogIsBehind` | its number was always lasting | it goes by the same function, with expiries on both sides of the bound |
| `TestFewLegsQueueForOneKey` | nothing held version 4 to its limit | both versions, and the queue's length. Version 5 applies the limit a round later [by design](false-claims-fill-a-queue.md) |
| three tests of contended chains | they ran only under version 4 | each has a twin under the newest rules |
| the checker's users | their bytes had no position | all have one again. They are signed by a second copy of the library, as another program would. The first gives calls up at the lying gateway, and its later bytes then share that lane, where some were overtaken |
| far expiries | TypeScript tested only the client's own refusal, and the command line's failing output only the gateway's | both test both |
| `appjson` against the library | only the old way of writing was compared | the new one is too, with the library's output for a value that has an address |

**Cost.** A few seconds of tests.
