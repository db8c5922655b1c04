# Seven failures in 9,500 new seeds

We ran the seeds from 81,000,000 to 81,009,499, with hashes for signatures, on builds from 53a309c to 64ed895. None showed a loss or a wrong answer.

| seed, and a build that shows it | what broke | cause |
|---|---|---|
| 81,001,016 at 9f86046 | `senders_order` | The check was wrong. A transaction overtook its sender's parked leg in the slot that admitted the end of `contended`, which it may: a change is in force from the next slot. The check now takes the entry in force in the slot, which is stricter where a chain becomes contended |
| 81,000,617 at 9f86046 | `progress_returns`: no answer in 20 s | One of two chains lies, so its bundles hold keys until their deadline, at 20 slots a second. The gateway lets few such bundles in at once, and refused one sender 24 times. With more patience all ended, the last after 28 s |
| 81,005,012 at 67899ab | `progress_returns`: a storage node not ready in 20 s | It had lost its disk, and waited out two lives of a batch, here 552 slots, which is the manual's bound. The log was ahead of the clocks, and made about 15 slots a second at first. With more patience it was ready near slot 600, and the run passed |
| 81,001,240 at 9f86046 | `drops_abort_nothing`: a bundle timed out | Its leg waited for keys for as long as it may, 118 slots, and then said yes. That leaves `Patience` for its report to land before the deciding leg's last turn. This seed's is 2 slots, and reports took more. The bundle aborted on both chains, as `timeout` where a slot more of waiting would have given `conflict` |
| 81,008,307 at 64ed895 | `progress_returns`: no answer in 20 s | As in the second, though no chain lies: a backlog of conflicting bundles drained slowly, and one sender was refused for 17 s. What it sent was a resend of a bundle that had long been saved. With more patience all ended, the last after 27 s |
| 81,009,038 at 64ed895 | `progress_returns`: a storage node not ready in 20 s | It waited out a batch's life for a lying gateway, at 2 to 4 slots a second. The log was 8 h ahead. Three sequencers had booted and read the slower floor, while two still doubted the step back. The blocks of those two got a second ahead, and their views timed out |
| 81,008,567 at 64ed895 | `true_answers`: a client refused an honest gateway's ending | The gateway had proven it by outcomes signed ahead, and learnt of a hand-over later in the same turn, before the update left. The client rightly refuses that proof, as it does one that a hand-over overtakes on the way. The check excused only the latter |

The second and fifth [are fixed](bugs/saved-resend-is-paced.md). So [is the last](bugs/outcome-told-with-a-replaced-key.md).

The third passes on its build with [the horizon](bugs/gateway-hides-a-receipt.md) applied, which halves that wait. The fourth [is fixed](bugs/short-patience-times-out-a-bundle.md).
The sixth passes on its build with the consensus of a810b943, whose leaders date blocks by the time that a quorum reads.

## Later sweeps

20,000 seeds from 92,000,000 all passed at 571740e9. Of 5,000 from 93,000,000 at 2226ef90, two broke a check, and none lost data or gave a wrong answer.

| seed | what broke | cause | at 571740e9 |
|---|---|---|---|
| 93,002,971 | `progress_returns`: no answer in 20 s | The gateway [took slow reports for a hot key](bugs/slow-reports-look-like-a-hot-key.md), and let a backlog through one or two bundles at a time. With more patience all had ended 25 s after the faults | It passed narrowly, with the same fault. A bundle whose caller hung up then [gave up its turn](bugs/saved-bundle-gives-up-its-turn.md), so the backlog drained a little faster. 2226ef90 without that fix sends the same bytes as 571740e9 |
| 93,004,640 | `only_a_hint`: an executor stopped being ready | The check was wrong. The log had paused for 9.4 s between slots 431 and 432, so the executor was truly behind, and the check is meant to hold only until such a pause. But it measured a pause only if the earlier slot was sent first, and here they became final together | It fails in the same way |

The first is open: its fix let saved bundles abort, and we undid it. With that fix the seed's last ending came 19 s after the faults, most of which is a true backlog.

Seed 95,002,069 broke `progress_returns` at ec681f2a, in a sweep that we stopped early. It is like 81,000,617 above: a lying chain's bundles held keys until their deadline, and one sender was refused 27 times. With more
patience it ended 0.04 s later. The fix that we undid changes nothing in that run. This is open, and has no scripted test. The bundle that waited names the lying chain.

The simulator now measures pauses on the final log that it rebuilds, which has every slot in order. The bound of a second is the same.
`TestAPauseOfTheLogCountsInWhateverOrderItsSlotsAreSent` fails without that.

## The last sweeps

20,000 seeds from 96,000,000 all passed at 8e7f5923. Of 20,000 from 97,000,000 at 21534caf, three broke a check. None lost data or gave a wrong answer, and all three are open.

| seed | what broke | cause |
|---|---|---|
| 97,015,682 and 97,015,772 | `progress_returns`: no answer in 20 s | [Slow reports taken for a hot key](bugs/slow-reports-look-like-a-hot-key.md). Both pass with the fix that we undid. With more patience and no fix, their last submissions commit 27 and 23 s after the faults |
| 97,010,800 | `drops_abort_nothing`: a bundle timed out | Not traced. It has regions 40 ms apart, a patience of 8 and long waits for keys, so we guess at what [an earlier fix](bugs/short-patience-times-out-a-bundle.md) left: a report that takes over a quarter of the report age |
