# Designs that are built, but not in the tree

Each of these is kept in the history, by a merge that took none of its changes. So `git merge` brings nothing: use `git cherry-pick RANGE`. Each range has its own entry for the journal,
which then replaces the copy here. The copies name files that only their range has.

| design | range | state |
|---|---|---|
| [Trains](trains.md) | `47983d7b..27d6cfaf` | Halves a light load's p99, and gains nothing at the peak. Four fault tests fail, and one double vote is untraced |

Nobody but its author has reviewed any of them. Before one is taken in, review the existing tests that it changes.

**Trains.** The planted bug `a-vote-spends-only-its-own-view` was missed in 500 seeds, and a test of backups failed once.

- These tests are more lenient: `TestReadsOfABusyChain…`, the excuse of a wiped node in `schedule_test.go`, `spoilers_test.go`, `ledger/pace_test.go`, `tickets_test.go`, and the gateway's tests of submissions.
- These are staged differently: `old_quorum_test.go`, `recovery_test.go`, `fastclock_test.go`, `leaders_test.go`, `lost_test.go`, `holds_test.go` and `TestLookupFetchAndRoots`.
- A batch that was proposed on a hint lists no signers in any block. The intended design lists them in a later one, so that is still to build or to argue.
