# Clocks that jump

**Problem.** On real processes, all clocks were set 8 h ahead for 3 s. Slots took that time, and since a slot's time never
goes back, nothing committed until 8 h had passed. `status` said healthy, since it looked only for a slot that was too old.

**A cost.** A test that fakes the passing of time by stepping only the wall clock now meets this doubt: after a step of two
minutes, clients on that clock refuse every answer as stale for two minutes. Such a test must step the uptime too.

## Options

Only the last was built.

| option | why not |
|---|---|
| let the log go on from its future time | every submission has expired by that time, and clients would need a second notion of now |
| limit how fast the log's time may advance | after a true outage the log would be in the past, so what had expired would run |
| order nothing while the clocks are in doubt | it stops the network for as long as the jump lasts, also when clients and gateways are right |
| steady the clock of every node, in the host | the host cannot see that the log agrees with a correction, so a node that booted wrong would stay wrong |
| **sequencers keep time by the machine's uptime** | chosen: a jump never reaches the log, and an outage counts in full |

The uptime is `CLOCK_BOOTTIME`, which goes on while a machine sleeps. Go's monotonic clock does not, and would have dated
slots in the past after a laptop woke. The uptime also outlives the process, so one unsynced file with the boot's id
carries the clock across a restart during a jump.

**When a step is followed.** At once if it brings the clock nearer to the last slot, which covers a node that is put
right. Otherwise once it has lasted as long as it is large, so a wrong step cannot cost more than it has lasted. That rule
needs a cap: a paused virtual machine loses uptime and is then stepped, and would be unusable for as long as it was
paused. The cap is 5 minutes, as in ntpd. Until then the log is as far behind as the clocks were before the step.

**What remains.** A quorum that boots with clocks ahead cannot be told from a long outage, and a jump of over 5 minutes is
followed. The log then stops as before, but `status` and an alert say why.

**Result.** With all nodes 8 h ahead for 3 s, a check of five payments, which takes 0.8 s, passed 0.9 s after the
correction. Payments also committed during jumps of 8 h either way, and after a restart within them.
`sequencer/clock_test.go` asserts this in simulated time, and that the first slot after an outage has the present time.

## Other mistakes that were tried

| mistake | before | now |
|---|---|---|
| one gateway's clock 10 s or 8 h behind | its users got `not_yet_valid` or `expiry_too_far` | it judges by the log's time if that is later |
| a client's clock 2 minutes off | `expired`, or "the gateways lie" | the command line adds what `status` finds |
| one sequencer boots 8 h off | healthy | `status --nodes` and an alert name it |
| a copied folder runs on another address | both said ready; a gateway's copy took the p99 to 536 ms | the copy finds its key at the registered address, and refuses to start |
| `listen` is not the registered address | nothing in the log; for a gateway, `status` blamed all storage nodes | the node warns, and `status` names the gateway |
| a node of another network at a peer's address | nothing in any log | its peers warn |
| a port in use, a folder in use, wrong names, a chain without executors | clear | a timeout also names the missing executors |

`status` tells clocks apart by three witnesses: the newest slot, the gateways and its own machine. It used to read its
own clock after the slowest gateway had answered, so one silent gateway could make the log seem stopped.
