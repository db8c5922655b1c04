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

**Choice.** A push is only filed by its length. Once 24 KB have gathered, and fewer than four slots are queued, they are
coded and checked ahead of time as a group. Anything else is checked when a section of its length is ordered, all of a
slot in one Work. A replica that lags still uses its pushes, which are cheaper than shards, but only in log order. Each
gateway has its own 32 MB, so a flood from one evicts nobody else's. The threshold is reasoned, not tuned.
