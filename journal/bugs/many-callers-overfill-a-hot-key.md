# With 200 callers on a hot key, valid bundles were saved and then aborted

**Found by** a test of known leads. The manual admitted it.

**How it showed.** 200 addresses sent 1,000 bundles a second that each hold one market. 1,110 to 1,880 of 3,000 were saved and aborted as `busy` (that test's figures).

**Cause.** A gateway paced each caller apart, down to one bundle in flight, and a key's queue has 96 places.

**Fix.** Callers that are new, or have been slowed to four in flight, also share one limit for the chain. It starts at 24, grows while their bundles commit promptly and others
wait, and shrinks while they end late. They take turns in it, those that have never been late first. Four prompt commits in a row free a caller from it.

| option | why it lost |
|---|---|
| one limit for all callers | a gateway sees no keys, so one hot key would slow the bundles of all others |
| a fixed shared limit | many callers with one bundle each, on free keys, would be held to a few hundred a second |
| free a caller after one prompt commit | at the right limit about a third of a hot key's bundles are prompt, so its callers would keep escaping |

**On processes** the same traffic now has no abort. It has one signer, whose legs go one at a time, so 124 committed and the rest were refused before they were saved.

**Cost.** While others overfill a hot key, a new caller's first four bundles wait for a place, though they go first. So do those of a caller that has been idle for 40 slots.

**Callers that had proven themselves on free keys** could still overfill a hot one, since each went back to the shared limit only after a late outcome of its
own. Now, once eight of them have an overdue bundle and no recent prompt commit, all without such a commit go back. Their bundles in flight count there, and the limit
starts again at 24. At first we left the limit as it was. It had grown on the free keys, and 11 to 48 bundles still aborted at 1,000 a second.

In simulation, 200 such callers turned to one key and sent it 1,200 bundles:

| a second | `busy` before | after | refused before | after |
|---|---|---|---|---|
| 500 | 0 | 0 | 0 | 34 |
| 1,000 | 167 | 0 | 220 | 401 |
| 1,428 | 267 | 68 | 248 | 485 |
| 2,000 | 416 | 93 | 150 | 506 |

A caller of free keys that sends under one bundle in 0.1 s goes back with them, and is then treated as a new one.

**Left open.** Gateways do not share the limit, so with more than four the first bundles can still overfill a key: in `TestCallersThatBeginAtFiveGatewaysAtOnceDoNotAbort`, which is expected to
fail, 12 of 150 abort, and at four gateways none does. So can callers that turn to it at over 1,000 a second, as
`TestCallersThatTurnToAHotKeyAllAtOnceDoNotAbort` shows: more than its 96 places are on their way before any could be late. A gateway sees no keys, so to stop that it would have
to hold all callers of free keys to that rate.

**Tests.** `TestCallersThatTurnFromFreeKeysToAHotOneDoNotAbort`, `TestManyCallersOfAHotKeyAreRefusedAndDoNotAbort` and `TestManyNewCallersOfFreeKeysAreAllServed` in `internal/gateway`.
