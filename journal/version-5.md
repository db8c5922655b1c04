# Version 5 of the rules

Several fixes change what a call does, so they need a further version. Version 4 stays in the live code, and each difference is a named field of `quirk.Set`.
A second frozen copy of `resolve` lost: it needs a second hand-over, and gets no fixes, though version 4 needed one for a panic.

**A new network's genesis stays at version 4,** and its first block switches. Clients of release 0.4.0 refuse a genesis of version 5, but go on after a switch.
It costs a new network one slot and one amendment.

**The recorded sums did not cover the paths that changed.** So each bug's story was recorded under version 4 before its fix.
The ledger's sum now comes from blocks that release 0.4.0 built, since this program builds none under version 4 but the switch.

## What holds it

The tests that have sums for version 4 also run under version 5, with sums of their own: the resolver's seeded runs and each mended story, the bundled applications, and the EVM.
The ledger has a sum for blocks that this release builds, and the fixture has its folders. The signed bytes and the clients' vectors are those of version 4, so their sums stay as they are.
No sum covers a drill's digests or a genesis with inherited keys, which have only ordinary tests.

## What the fixes cost at peak

`peak.toml` in turn with c054976b, at b444a862, on a 32-core virtual machine with nothing else on it. Every valid submission committed in all six runs.

| | c054976b | with the fixes |
|---|---|---|
| bundle p99, ms | 84.1, 84.8, 78.0 | 134.7, 83.4, 82.4 |
| bundle p50 | 54.2, 55.2, 52.5 | 61.2, 54.5, 53.8 |
| the host's processor time for the whole run, s | 1,644, 1,570, 1,453 | 1,626, 1,545, 1,506 |
| seconds that the cores waited for the host | 29, 23, 1 | 143, 5, 1 |

In the only pair on a calm host, the p99 is 6% higher and the processor time 4%. An earlier calm set, at 2b45b1ef, gave 76.7, 77.2 and 77.8 against 79.5, 75.6 and 76.7.
