# Four failures in 5,900 new seeds

We ran the seeds from 81,000,000 to 81,005,899, with hashes for signatures, on builds from 53a309c to 67899ab. None showed a loss or a wrong answer.

| seed, and a build that shows it | what broke | cause |
|---|---|---|
| 81,001,016 at 9f86046 | `senders_order` | The check was wrong. A transaction overtook its sender's parked leg in the slot that admitted the end of `contended`, which it may: a change is in force from the next slot. The check now takes the entry in force in the slot, which is stricter where a chain becomes contended |
| 81,000,617 at 9f86046 | `progress_returns`: no answer in 20 s | One of two chains lies, so its bundles hold keys until their deadline, at 20 slots a second. The gateway lets few such bundles in at once, and refused one sender 24 times. With more patience all ended, the last after 28 s |
| 81,005,012 at 67899ab | `progress_returns`: a storage node not ready in 20 s | It had lost its disk, and waited out two lives of a batch, here 552 slots, which is the manual's bound. The log was ahead of the clocks, and made about 15 slots a second at first. With more patience it was ready near slot 600, and the run passed |
| 81,001,240 at 9f86046 | `drops_abort_nothing`: a bundle timed out | Its leg waited for keys for as long as it may, 118 slots, and then said yes. That leaves `Patience` for its report to land before the deciding leg's last turn. This seed's is 2 slots, and reports took more. The bundle aborted on both chains, as `timeout` where a slot more of waiting would have given `conflict` |

The last three are left as they are, and so are their checks. A larger margin for the fourth would shorten every such wait, and only one of the whole report age cannot be missed.
