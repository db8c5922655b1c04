# A bundle once expired on a network that had just grown to 400 chains

**The failure.** `TestANetworkOfTwoChainsGrowsTo400UnderLoad` failed once, at f402a90e. Its last bundle, on an old chain and the newest, ended as `expired` where it should commit. The test took 88 s, against
the usual 10. It ran beside three other packages on 8 cores of a machine with a load of about 100. The test keeps no logs. Nothing suggests that the answer was false, but the bundle waited a minute for no reason that we know.

| what we ran | result |
|---|---|
| the test 84 times: three at once on two cores, four on one core, and beside 8 busy loops a core | all passed |
| its last step 840 times, each with a new chain and a new client | all committed |
| that step 324 times, while up to 60% of the nodes were paused for up to 2.5 s | all committed within 3 s |
| the newest chain's executor killed, or never started, as a clash of ports would leave it | the bundle aborts as `timeout`, so that is not it |

By reading, neither a late `not_before` nor one bad reading of a clock explains it: a gateway judges the first by the log's time, and a sequencer drops the second at its next reading.
A log that stood for a minute would. That has been seen [on cores that were far more starved](bugs/unavailable-on-starved-cores.md). The cause is not known.
