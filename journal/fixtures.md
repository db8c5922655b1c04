# Fixtures of the stored formats

Every later version must open what this one wrote. Nodes mend what they cannot read, from their peers or from the log,
so a network that merely comes up shows little. The test therefore starts each node alone first, and requires its slot
and that nothing was rebuilt.

To see it bite, each of five format versions was raised in turn: a sequencer's votes and its slots, the storage index
and records, and the executor's checkpoints. The first test missed the records, since serving a shard does not decode
one's label. It now also has a storage node make its index again, and catches all five.

| wrong guess | what happened | now |
|---|---|---|
| a sequencer that stops cleanly has its newest slot | alone, it started one slot earlier | eight slots pass after the last submission |
| the fixture is always in the past | with the clock 400 days back, fresh reads and new submissions timed out | reads name the fixture's slot, and only the new submission is skipped. With the clock 400 days ahead all passes |
| a zip file is small enough | 817 KB, since each sequencer's journal is packed by itself | tar and zstd: 232 KB |

A genesis fixes its ports, so two runs of this test on one machine take turns through a lock file.
