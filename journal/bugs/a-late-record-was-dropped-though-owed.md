# A storage node dropped a record that it owed

**Symptom.** A node was paused, read the slot of a batch, and only then got its shard. It crashed, and after its start deleted that record as never ordered. It still owed the batch, and repaired it from its peers. Nothing was lost, since its receipt had come too late to count.

**How it was found.** By the simulator's check `shards_stay`, in one seed of some hundreds with short packs.

**Cause.** Repair pays a debt with a record in the intake, but waits a while before it takes a debt up. After a start, a round found the record expired first, and did not look at the debts.

**Fix.** A round holds each expired record that is a debt. `TestARecordThatComesAfterItsSlotPaysItsDebtAfterACrash` shows it.
