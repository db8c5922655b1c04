# A cursor of 0.4.0 kept the results of a takeback that a recovery had lost

**Found by** a test of cursors, after [they came to name takebacks](lost-takeback-is-missed.md).

**Cause.** A cursor without the ending could mean "there was no takeback", or "made by 0.4.0".

**No exact fix exists.** Take two histories that share the kept slots, of which one has a takeback in a lost slot. After the recovery all nodes hold the same in both.
An old cursor differs only in the hash of a lost block, which nobody can open. So whatever is right for one history must be done in both: go back to slot 1.

**Fix.** That is done, but only to old cursors that have seen a lost slot. A new one says "no takeback" by a zero at the start of its index, which both clients of 0.4.0 read and never write.

| what lost | why |
|---|---|
| The ending `-0-0` on every cursor | Release 0.4.0 cannot read it |
| The zero and the rule under version 4 too | Built. The frozen vectors of version 4 hold the text of cursors |
| Gateways apply the rule to a `Client` of 0.4.0 | It believes no rollback that it cannot derive. One that lags would stop as `unverified` after any loss, and one that does not lag replaces its cursor by itself |

**Cost.** Such a follower reads the whole chain again, also if no takeback was lost. A program that took a watch's cursor to have no dot must change, as one of our scripts did.

**Later.** The rule at first held only from version 5 of the rules on, so an old cursor kept void results while the recovered log had version 4. Since [0.4.0's programs are no longer served](../old-programs.md), it holds under any version, and every new cursor has the zero.

**Tests.** `TestACursorOfRelease4IsRolledBackByALostTakeback`, its twin in `takeback.test.ts`, and `TestACursorOfRelease4IsRolledBackUnlessItsClientWouldNotBelieveThat`.
`TestACursorOfRelease4IsRolledBackByALostTakebackUnderItsRules` covers version 4.
