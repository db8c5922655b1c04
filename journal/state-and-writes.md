# A chain bounds its own growth

## The limit on state

**Problem.** Under a limit of 1 GiB, all three replicas ran out of memory together after 330 MB of writes, and again at
each restart, with nothing logged before (from a stress test of 0.1.0). The table also panicked at 32 GB.

A replica cannot refuse by its own memory, since all must agree. So the limit is in the registry. Compared by argument:

| question | chosen | rejected |
|---|---|---|
| encoding | a new kind of change: the entry, then the limit | a field in every entry would change the digests of 0.1.0's registries |
| default | 2 GiB, or twice what the chain holds at its first batch under the new rules | a fixed one stops an upgraded chain, and none leaves the fault in place |
| legs that said yes | they commit, and can pass the limit by the backlog's 256 MiB | reserving their growth needs a figure in each item, and in every order of a group |
| the panic | the limit is at most 12 GiB | wider references double the index of every chain |

**Left.** The table reuses freed space only within a class of sizes. A chain that fills and empties one class after another
can use more memory than its state says. The genesis cannot state a limit.

## Calls that write much

**Problem.** 200 calls of 14,000 writes, sent in half a second, left a chain without outcomes for 17 s (the same test).
Counting writes in the executor's effort makes the lag visible, but only once the calls are in the log. An open window takes
12,000 legs, and a gateway cannot tell a call's writes from its bytes.

| option | why not, or why |
|---|---|
| gateways learn what each method costs | the arguments decide, and the first burst is in the log before anything is learnt |
| a budget for each slot | one such call is five slots' work |
| a budget for each sender | keys are free, and each budget would be state |
| **one budget for all heavy calls, in the chain's time** | one number. A call past it is ended at its 43rd write, so refusing costs little |

Only the last was built. On real processes and a busy machine, 5 of the 200 committed and the rest aborted as `busy`, all
within 339 ms. None of 900 bystanders on that chain was refused. Their p99 was 317 ms in those four seconds, and 37 to
190 ms in the others. Honest heavy calls share the budget with a flood of them.
