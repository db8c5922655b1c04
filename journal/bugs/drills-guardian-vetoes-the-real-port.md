# A drill's guardian vetoed every statement of the real port

**Found by** a test of the port beside a drill, on real processes.

**How it showed.** Operators started the port's watchers in a drill, with their usual keys and Ethereum node. The guardian vetoed 11 true statements in 90 s, so no withdrawal was paid.

**Cause.** A drill has the real network's id. Only wardens and `deploy` looked at its mark, and a guardian vetoes what it cannot check.

**Fix.** One check refuses a drill for every role, before Ethereum is asked anything. `reconcile` only reads, so it can still be rehearsed.

**Tests.** `TestNoRoleActsInADrill` in `evm/cmd/harborline-port`.
