# Pushing sections against pulling them

**Problem.** An executor needs its section's bytes, coded again and with every signature checked, before it can run a
slot. It can pull shards from storage once the slot is final. Or the gateway can push the section when it seals the
batch, as a hint that counts only if its root is ordered. Pushing sends each byte three more times from the gateway.

**Both were built.** Commit 1d5bb12 pushes, and 395f862 only pulls. `peak.toml` cut to 10 s, two runs each in turn, on
one 32-core AMD EPYC virtual machine on a busy host, with slots of 10 ms:

| | push | pull |
|---|---|---|
| hot bundle final, p50; p99 (ms) | 104, 87; 162, 137 | 227, 242; 386, 401 |
| a bundle's stage `running`, p50 (ms) | 3.5, 3.1 | 19.1, 19.2 |
| cores: executors | 11.5, 11.2 | 12.8, 12.7 |
| cores: gateways | 4.7, 4.7 | 3.7, 3.7 |
| cores: all nodes | 22.5, 22.1 | 24.3, 24.3 |

**Choice.** Push. Pulling spares the gateways a core, and costs executors and storage nodes about three and a half:
each replica asks four nodes for every slot's shards, so one message becomes eight. It also puts a round trip and all
the checks after the slot. Storage stays the source of truth. A section whose push is 3 ms late is pulled, as is all
of a replica's catching up, and `TestPushesAreOnlyHints` runs the same traffic both ways.

## When a push is checked

**Problem.** Checking a push on arrival takes it off the path to a final outcome. But most chains get one or two entries
at a time, which wastes batched signature checks and a Work on each. And a replica that is short of CPU would check
new pushes while old slots wait.

**First choice.** A push was sent when its batch was coded, and checked ahead only once 24 KB had gathered. Anything
smaller was checked after its slot. The threshold was reasoned, not tuned.

**What probes showed.** A batch is coded about 7 ms into a slot, which is when all executors run the slot before. So
the pushes came in the busiest third of each interval, while the last third was nearly idle. A replica of the exchange
then waited for a check in over half of its slots, 2 ms at p90.

The variants below [took turns within one run](beat.md#measuring-within-one-run) of 60 s at peak, on a busy machine:

| pushes leave | checked ahead | bundle p50, p95 (ms) | hot p95 | read p50 | cores, with the generator |
|---|---|---|---|---|---|
| when coded | from 24 KB | 60.2, 92.4 | 108.9 | 19.6 | 20.95 |
| when coded | always | 59.1, 94.4 | 110.2 | 19.5 | 21.03 |
| **at the first receipt** | **always** | 57.0, 78.4 | 86.7 | 21.2 | 20.62 |
| at the fifth receipt | always | 56.4, 77.6 | 84.6 | 21.7 | 20.63 |

**Choice.** Pushes leave at the first receipt, and are checked as they come while fewer than four slots are queued.
Reads travel with them, and so take 1.6 ms longer. We had expected small checks to cost CPU, and they did not. A replica
that lags still uses its pushes, which are cheaper than shards, but only in log order. Each gateway has its own 32 MB,
so a flood from one evicts nobody else's.

**Since then.** Waking an executor for a push cost more than the check. Only pushes of 16 entries or 64 KiB now do so, and
the rest are [checked with their slot](standby.md), or [in one look before it](burst-of-executors.md#a-look-between-two-slots).
