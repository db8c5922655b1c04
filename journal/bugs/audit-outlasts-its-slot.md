# `supply` outlasts its slot

**Found by** a test of accounts, on real processes.

**How it showed.** With 2 million accounts and 100 payments a second it failed as `slot_too_old`.

**Cause.** An audit reads one slot for longer than the 1,024 slots that a state keeps.

**Fix.** A state holds an old view for as long as it is read (`held.go`): up to four views, each with up to 16 MiB of overwritten values.

**Options that lost.** Parallel pages only move the limit. Keeping more undos makes each read of an old view cost more. Moving the audit from slot to slot would trust events to name every changed account.

**Cost.** Up to 64 MiB more, while old views are read. An audit still fails if over about 100,000 different keys change meanwhile, if it takes over 8,192 slots, if four other views are held, or through an observer.
The first two limits [were lifted later](audit-outlasts-a-busy-chain.md).

**Tests.** `TestAViewLastsWhileItIsRead` in `internal/executor/state`.
