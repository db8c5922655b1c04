# Send had a data race

**Found by** a test of the Go client under the race detector, with payments of different expiries. No other effect was seen.

**Cause.** `signAndAdmit` read a call's legs after `admit`, when they belong to the dispatcher.

**Fix.** It reads them before. That costs nothing.

**Test.** `TestSendDoesNotRaceWithTheEndOfItsCall`, under `-race`.
