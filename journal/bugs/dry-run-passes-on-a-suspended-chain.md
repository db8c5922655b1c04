# A dry run passed a call on a suspended chain

**Found by** a test of the clients, on processes. `call --dry-run` said that every leg succeeds, and the real call was refused with `chain_suspended`.

**Cause.** A dry run is a query, and queries passed over the suspension in their slot's rules. It is the mistake of [the full state](dry-run-passes-on-a-full-state.md) again:
what the executor checks around a call is missing from a trial of it.

**Fix.** At a slot whose calls would all abort for a suspension, a trial that succeeds has the code `chain_suspended`. That holds under version 3 of the rules only, as the abort does.
No root depends on it.

**What lost.** Asking the client's registry, as the check of holds does. That needs the logic in two clients, and a client whose registry is old would go on failing after the chain is resumed.

**Cost.** `Prepare` and `harborline bundle` now stop at the dry run, with `would_abort` and exit code 3, where the gateway used to refuse. An owner cannot see a call's result on a chain until it is resumed.

**Test.** `TestADryRunFailsWhileItsChainIsSuspended` in `internal/executor` fails without the fix.
