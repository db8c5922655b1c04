# Clocks that jump

**Problem.** On real processes, all clocks were set 8 h ahead for 3 s. Slots took that time, and since a slot's time never
goes back, nothing committed until 8 h had passed. `status` said healthy, since it looked only for a slot that was too old.

## Options

Only the last was built.

| option | why not |
|---|---|
| only let the log go on from its future time | all that was signed would expire for a jump of a moment. It is the second line of defence, below |
| limit how fast the log's time may advance | after a true outage the log would be in the past, so what had expired would run |
| order nothing while the clocks are in doubt | it stops the network for as long as the jump lasts, also when clients and gateways are right |
| steady the clock of every node, in the host | the host cannot see that the log agrees with a correction, so a node that booted wrong would stay wrong |
| **sequencers keep time by the machine's uptime** | chosen: a jump never reaches the log, and an outage counts in full |

The uptime is `CLOCK_BOOTTIME`, which goes on while a machine sleeps. Go's monotonic clock does not, and would have dated
slots in the past after a laptop woke. The uptime also outlives the process, so one unsynced file with the boot's id
carries the clock across a restart during a jump.

**When a step is followed.** At once if it brings the clock nearer to the last slot, which covers a node that is put
right. Otherwise once it has lasted for 5 s, or a hundredth of its size, and a minute at most. The first rule was as long as
the step is large, up to 5 minutes. That made a true correction of two minutes an outage of two minutes, since clients
refuse a slot that is over a minute old. The doubt could shrink once following a wrong step no longer stopped the log. 
Clients now ask again for as long as the doubt would last.

**Result.** With all nodes 8 h ahead for 3 s, a check of five payments, which takes 0.8 s, passed 0.9 s after the
correction. Payments also committed during jumps of 8 h either way, and after a restart within them.
`sequencer/clock_test.go` asserts this in simulated time, and that the first slot after an outage has the present time.

## A log that is ahead

A quorum that boots with clocks ahead cannot be told from a long outage. Once the clocks were corrected, the log stopped.

| option | why not (reasoned; only the choice was built) |
|---|---|
| let the log's time go back | a header from the future proves to any client that its submission has expired, and executors have forgotten the ids that expired. Both would need eras, in two clients too |
| wait for another witness after a boot | on one host, or with one time source, all are wrong together; and a new network would not be ready before its first client |
| keep the lead for good | a signed expiry, and the minute within which a header must lie, would be off for ever |
| **go on from the log's time, at 7/8 of the speed** | chosen: the log is never behind the true time, so nothing expired runs, and it heals by itself |

A sequencer's clock has a floor, within 100 ms below the newest block that a correct sequencer has voted for. A floor at
that block's own time would let a lying leader push the log on by 100 ms in each of its views.

Two drafts failed in simulated time. With leaders at full pace, every vote was held back, the interval stretched to follow
the slow votes, and 100 slots a second became 29. Leaders now wait a quarter longer. And floors that ran on through an outage
left their sequencers ahead of the others for good, so each newer block also caps the floor. Under load the log then runs at
0.78 of the true speed.

Clients take the log's time only from a proven header. Otherwise a gateway could have a submission signed for a time of its
choosing.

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

A second round, which is now `scripts/mistakes`, found these.

| mistake | before | now |
|---|---|---|
| a copy on another address starts first, or while the original is down | both ran for good, with no warning | it looks at its registered address every 2 s until it finds itself, and stops if it finds another process with its key |
| two executors' `node.toml` swapped | no commit, and `status` said healthy | a node refuses to listen on another's address |
| executors that peers cannot dial, or three of four storage disks emptied | no commit, and `status` said healthy | the gateway asks nodes whether they are ready, and `status` counts only those |
| all sequencers' disks emptied | "nothing is being ordered" | it also names them, since they lack the gateway's slot |
| a user's clock behind | every call had expired | the expiry counts from the log's time |
| a quota of 100, meant as MB | healthy, with nearly all refused | `status` warns |

The fault behind the middle rows was one: `status` took a node that answers for one that works. A copy is still not found
if it runs while nothing answers at the registered address.

`status` tells clocks apart by three witnesses: the newest slot, the gateways and its own machine. It used to read its
own clock after the slowest gateway had answered, so one silent gateway could make the log seem stopped.
