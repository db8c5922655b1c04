# Decoded values own their bytes

**Problem.** Every decoded byte string pointed into its input. That was safe only while each caller knew which fields a type had, and who would keep them. One new field, a withdrawal's header, [ended the log](bugs/withdrawals-alias-the-journal.md)
and [let liars fill memory](bugs/padded-messages-keep-memory.md), in code that had not changed. Other callers had each found the hazard, and made a copy of their own.

## Options

| option | why not |
|---|---|
| Copy in `Withdrawal.Code` | The next field has the same bugs |
| Copy everything | A storage node would copy each shard once more, and an executor each section and each call in it |
| Point into the input if the string is most of it | A reused buffer would then spoil only large values, which no test would see |
| **Copy by default, and borrow by name** | Chosen |

`codec.Borrow` is for a caller that reads in place: sections, submissions at a gateway, pages of history. `Coder.Borrow` is for a type that carries bulk: `Store`, `PassedShards` and `Push`, whose frames are never reused.
Forgetting either costs a copy. Forgetting the old rule cost the log.

`codec.Weigh` runs a value's own `Code` method, so it counts a new field without being told. For a type that borrows it counts the whole frame. It cannot see a list that was cut short, or the list around an item. The tests can.

## Tests

- **Spoiling.** In a simulation, `loan.End` overwrites each buffer that is taken back: a replay's record, a scan's key and value, a storage node's record, a gateway's sections, the room for erasure coding, and a WebSocket's message. It found no further bug.
- **Padding.** Each list and byte string of each kind of message is grown to its limit, or to 1 MiB. It is sent ahead of the true message in a running network, and also from every role to every role. Weak pointers then say what the receiver has kept.
  More than 32 KiB needs a named budget. This found the executors' reads and tickets.

Its first form sent all padded copies of one message, and missed the feeder, since a node takes only the first copy of a batch. It also blamed most messages wrongly, since the simulator's queue held on to events that had run.

## Cost

Go benchmarks before and after, alternately, three times each, on four cores of a machine that was heavily loaded. Times vary by 15% from run to run there, so the allocations say more.

| benchmark | before | after | allocations |
|---|---|---|---|
| storage, a batch of 210 KB (`BenchmarkStore`) | 58 to 68 µs | 59 to 65 µs | 23, as before |
| a gateway's decoding (`BenchmarkGatewayChecks`) | 170 to 191 µs | 181 to 213 µs | 2, as before |
| an executor's decoding (`BenchmarkExecutorChecks`) | 223 to 259 µs | 218 to 236 µs | 4, as before |
| sealing a block of 40 chains (`ledger.BenchmarkSeal`) | 92 to 99 µs | 103 to 111 µs | 199, as before |
| a sequencer's loop in a slot at the peak (`BenchmarkSlot`) | 897 to 917 µs | 861 to 988 µs | 11,800 to 16,400, for the whole network |
| a submission with its client (`BenchmarkStream`), no memo | 28 to 34 µs | 40 to 51 µs | 19 to 21 |
| the same, 2,000 bytes | 47 to 67 µs | 55 to 56 µs | 20 to 23 |

Shards and sections are copied no more often than before. A sequencer now copies each list of MACs, and weighs each certificate, share and proposal.
