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

**Left open.** Gateways do not share the limit, so with more than four the first bundles can still overfill a key. So can callers that have just proven themselves on free keys, as
`TestCallersThatTurnFromFreeKeysToAHotOneDoNotAbort` shows. A gateway sees no keys, so to stop that it would have to pace all callers together, which lost above.

**Tests.** `TestManyCallersOfAHotKeyAreRefusedAndDoNotAbort` and `TestManyNewCallersOfFreeKeysAreAllServed` in `internal/gateway`.
