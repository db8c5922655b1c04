# Tests of clients and observers assumed that nobody is late

**Found by** CI, which failed in `TestAFarGatewayIsSentBundlesFirstButBehindTheirSignersCalls`. We then searched the tests of all that users
touch. In each case the product was right.

| Test | What it assumed | What it does now | Failures before | After |
|---|---|---|---|---|
| `TestAFarGatewayIsSentBundlesFirst…` | Four submissions leave before a frozen pipe is full. One that never left is rightly not marked as sent again | freezes the gateway once that has all four | 4 of 450 with the race detector; 34 of 200 with delays | 0 of 906 with delays |
| `TestAnAbortIsProvenWhile…` | The client stays with its gateway. If that pauses, a copy is ordered through the other, and "saved" may name either place | its client has `Slack`, as in the package's other tests on real networks, but for that of failover | 1 of 27 with pauses | 0 of 47 |
| the same | The abort has the live chain's leg. The log speaks for any chain that is about 100 ms late | checks that chain's own outcome in its events, and any leg that does come | 1 of 18 with pauses | 0 of 47 |
| `TestAnObserverServesItsChain…` | An observer answers for the present after its executors die. It does not if they left a change unsigned | asks about the present first, and about the past after the kill | 1 of 2 with pauses | 0 of 36 |
| `TestObserversAndTheIndexerGoOnFromANamedCheckpoint` | An executor saves its state as it stops. It does not in the middle of a slot or of another save | waits for a checkpoint with the call's slot | 2 of 26, neither after a pause | 0 of 48 |

The last cause was found by reading: we did not see which condition skipped the save. The TypeScript tests also drew their ports from the
range that Go tests claim, and now stay below it. No failure of that kind was seen.

## What found them

| Method | Result |
|---|---|
| Repeating whole packages on a crowded machine | nothing |
| Stopping the test's own process for up to 1.5 s | nothing. Nodes have process groups of their own, and so ran on |
| Random real delays of up to 2 ms around the client's mutex, through `go test -overlay` | the first failure came 20 times as often; nothing else in 230,000 runs of single tests |
| Random delays of up to 10 ms as goroutines wake, through an overlay of the runtime | nothing |
| Stopping a random third of a test's processes for up to 0.7 s, about every 2 s | all the others |

**A fix that failed.** We first gave each write to a fake gateway a nanosecond of simulated time, so that no fake could answer while its test
was still sending. That broke three tests that assert exact times or counts, and the split into frames still depended on the scheduler.

**Two wrong guesses.** We took the missing checkpoint for an executor that had not yet run the call, but waiting for its root did not help.
We also expected an observer without executors always to fall behind. It stays current for as long as its root does not change.

**Left as they are.** Some tests of the TypeScript client and the command line also expect a live chain's leg in an abort. Their chains have a spare
executor, so two would have to be late at once, and no run showed that.
