# A thief stops the replacement of his keys

**Found by** a test of accounts, on real processes.

**How it showed.** A thief who kept adding owner keys made `account replace` abort 18 times of 18. One call that filled the account's 4 KiB with sessions made it fail for good. A full state refused it too.

**Cause.** Changes of keys were exempt from `beingRevoked`, so a revoked key could add one whose leg outlasted the revocation. Removed sessions stayed in the entry, and counted toward its size.
The change allowed itself no growth. Lowering a cap was no revocation, so on a contended chain the session's holds aborted it.

**Fix.** From version 5 on:

- changes are ranked: a recovery key's first, and then the older. An outranked one is refused before it holds the entry;
- a waiting change runs again when another of its account has ended, and so revokes the keys that this added;
- a key's oldest change finds room in the entry's queue;
- only a change that grants a session is held to 4 KiB;
- a revocation draws on the repeatable half of the reserve, and an entry without an owner is padded for one;
- a lower cap revokes.

**Options that lost.** Dropping the exemption altogether aborts both of two changes that revoke each other. `AllowGrowth` would let free accounts drain the reserve for payouts.
Running a waiting change in every slot makes it a heavy call, which a flood can have refused.

**Cost.** A change that follows its signer's revocation aborts as `conflict`. Strangers can drain half of the reserve, and then an account's first change is refused as before.
Accounts are free and an entry takes room, so no bounded state can rule that out.

**Tests.** `internal/executor/resolve/revocation_test.go`, with an expected failure for the drained reserve.
