# What a parked leg's forecast misses (open)

**Found by** a test of the fix that keeps a sender's legs in order, on processes. Its figures were not measured again here.

| how it shows | cause | test that is expected to fail |
|---|---|---|
| A deciding leg that was parked before the switch to version 3, or before an upgrade of its application, overwrites its sender's later transaction. 450da15 does so too | it has no forecast, or one that was certain under other code, so `meetsLaterCall` passes over it | `TestALegThatIsParkedAcrossASwitchOverwritesNoLaterCall` |
| A sender's three bundles read, read and write one key, and the first and third have a leg on a dead chain. The second aborts. 450da15 commits it | `parkedBefore` compares with sums that include legs later than the call | `TestALaterParkedLegHoldsUpNoEarlierBundle` |

No fix has been tried. For the first, mark parked legs uncertain in the slot in which the rules, the version or the chain's flag
`contended` change. For the second, the sums must be those of the earlier legs alone. Both change results, so they need version 3
to be still open.
