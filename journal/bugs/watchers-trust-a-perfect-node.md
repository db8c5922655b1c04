# Watchers hung on their Ethereum node, logged its key, and said nothing when blind

**Found by** a test of the port behind a proxy with providers' habits.

**How it showed.** One swallowed request at its start stopped a guardian without a word. Another read a block that was four hours old, and did not warn. A dropped connection put the whole `--rpc` URL into the log.

**Cause.** Only a whole step had a deadline, and the start had none. Errors passed through as the library wrote them. After a failure a view answered zero, which also means "no proposal". Nothing stated health.

**Fix.** Every request goes through one function, with a deadline of 20 s and four attempts, whose errors name only the host. Roles read the contract's state in one request, which gives all or an error. The guardian warns of a stale node, too little ether and a port that it cannot follow, and times its veto by its own clock too. `--admin` serves `/readyz`.

**Options that lost.** A guardian that exits when it is unwell cannot veto what it still sees.

**Tests.** `TestARequestThatGetsNoAnswerIsMadeAgain` and `TestNoErrorHasTheKeyInANodesURL` in `evm/port/ethereum`; `TestAGuardianThatHearsFromNeitherSideSaysSo` in `evm/port/watch`; `TestAGuardianSaysThatItsNodeStandsStill` and `TestAGuardianSaysThatItHasNoEther` in `evm/cmd/harborline-port`.
