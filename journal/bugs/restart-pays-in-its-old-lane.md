# After a restart and one timeout, every new payment aborted

**Found by** a test of the clients on real processes: 100 of 100 payments aborted as `overtaken`, in both languages.

**Cause.** A resend of stored bytes was given up, so later calls had to keep it out, and were signed just above it. That was the earlier run's lane, in which the chain had far higher numbers. An abort frees no line.

**Fix.** Before a key enters the lane of a given-up `Stored` call, the client looks that id up. Mostly it is in the log, and the line is free. If not, the key follows it as before. Should the highest number that has left there abort as `overtaken`, the line leaps halfway to the lane's end, where the next call commits and frees it.

| option | why not |
|---|---|
| always leap | It overtakes the stored calls that are still to be resent, and all of a process that still uses the lane |
| free the line on `overtaken` | The chain may forget the higher number before the given-up call expires, and a liar could then run that late |
| send the given-up call again, to learn its fate | The program has cancelled it |
| have devices and wallets wait for the lookup | A wallet would have to sign twice whenever the bytes were lost, and `Send` cannot ask a device once it has returned |

**What remains.** The calls that are sent before the first such abort is heard do abort: if the stored bytes never reached the log though later ones did, if the lookup fails, or if a device or wallet signs.

**Wrong guess.** I first let a key's early bytes take the old lane, and moved them as they were sent. The property test found, in 1 of some 360 runs, that the lookup could end in between, so that they fitted and were overtaken. A key now signs nothing early in a lane that is in doubt.

**Cost.** One lookup for each chain, for the first call after stored bytes were given up.

**Tests.** `TestARestartedProgramPaysOnAfterAResendThatTimesOut`, `TestStoredBytesThatWereLostCostOneAbortAtMostAndStayOut`, their TypeScript twins, two scenarios in `clients/order.json`, and `TestRestartsSecondClientsAndResendsCostNoCallItsCommit`.
