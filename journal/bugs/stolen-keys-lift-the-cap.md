# Stolen wardens' keys lifted the daily cap

**Found by** a test of the port, on real processes.

**How it showed.** Five keys reported a higher cap, and minted 2,000 times the real one within seconds.

**Cause.** The port kept to the cap by its own clock, but took any new cap at once, from those whom the cap is meant to bind.

**Fix.** From version 7 of the rules a higher cap counts 7 days after the port has taken it, and so does the cap of a token that is listed after the port first opens. A lower one counts at once, and ends a raise. The query `port` shows what waits, and every watcher reports entries that Ethereum lacks.

**Options that lost.** A veto by the guardian's key on the port. The port learns who the guardian is from nobody but the wardens, and deployed contracts have no entry for that. A bound on each raise, such as double, still compounds.

**Cost.** The governor's raise takes 7 days longer on the port than on Ethereum. Deposits past the old cap go back meanwhile. The operators must stop a port whose wardens' keys are stolen within those days.

**Tests.** `TestAHigherCapWaitsForAWeek` in `evm/port`. `TestAPortsStoryReplays` holds version 6.
