# Followers kept the results of a takeback that a recovery had lost

**Found by** a test of observers and indexers. A chain was run again with `chain checkpoint --new-results --from-genesis`, and the network was then recovered from an earlier backup.
The kept slots had their first results again. Followers went back only to the kept slot, and kept 100 of 101 rows with void results.

**Cause.** `RollbackOn` went by the takebacks of the present registry. Nothing told of one that was lost.

**Fix.** A cursor names the range of its chain's takebacks. If the last of them was admitted past the slots that the two logs share, the cursor goes back to the start of that range.
Both clients, gateways and observers make such cursors, and the command line and the EVM server pass them on.

**Rejected.** Naming lost takebacks in the era's record: after a restore, nobody who signs it may know of them. Sending every follower back to slot 1 after any loss: that costs all chains for a rare case.
Listing each takeback: a cursor would have no bound. Hiding the range in BLOCK: gateways of 0.4.0 would say `other_log`.
The SQL indexer keeps its own check of redos, since it may read from an observer of 0.4.0, which rolls nothing back for a takeback.

**Cost.** A chain with several takebacks goes back to the earliest, even if only the last is lost. Release 0.4.0 refuses the longer cursors as `malformed`. The clients send gateways the short form,
so only a program that carries a new cursor of such a chain to an old client, gateway or observer sees that.

**Not covered.** A cursor that release 0.4.0 made names no takeback, until it has moved once under this release. Nor did one from [a gateway that was behind](cursor-misses-a-takeback.md).

**Tests.** `TestARecoveryThatLosesATakebackRollsItsSlotsBack`, its twins in `era.test.ts` and `takeback.test.ts`, and `TestAGatewaysCursorNamesItsChainsTakebacks`.
