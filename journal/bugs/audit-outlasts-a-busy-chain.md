# `supply` fails on a large busy chain

**Found by** a test of accounts.

**How it showed.** On real processes, with 3 million accounts and payments to new ones, it failed as `slot_too_old` after 23 s.

**Cause.** A count takes longer on a larger state, but [a held view](audit-outlasts-its-slot.md) had a fixed 16 MiB. And its root was forgotten after 8,192 later ones.

**Fix.** Held views share the memory that the state is allowed and does not use, up to twice its size, and the oldest has the first claim. They keep their values in tables without pointers, as the state does.
An old root stays for as long as its state. The same count then passed, in 147 s on three cores that ran all the nodes and the load.

| what lost | why |
|---|---|
| a larger fixed room | it only moves the limit, and a shared executor has it for each chain |
| old values on the disk | any reader could have slots wait for writes |
| count again only the accounts that events name since | an application can change a balance without an event, and the books would then seem to differ |

**Cost.** Any reader can have an executor use that spare memory. A count still fails if the changes do not fit there, as when the state is about to move to the disk. It also fails if four other views are held,
and a reader can now hold those for as long as they fit.

**Tests.** `TestAViewLastsWhileItIsReadThoughManyKeysChange` and `TestViewsOfAStateThatIsAllRewrittenShareTheMemoryThatItSpares` in `internal/executor/state`, and `TestASlotThatIsBeingReadOutlastsTheRecentRoots` in `internal/executor`.
`TestAViewLastsWhileItIsReadThoughNoMemoryIsSpare` in `internal/executor/state` is expected to fail.
