# `lookup` said of a committed payment that it was not ordered, or safe to build again

**Found by** two tests of the command line, one with a gateway that was cut off and one with a lying proxy.

**Causes.** `lookup` listed the chains once, from whichever registry it got at its start, so a chain registered since was
never asked. And a gateway's unproven `chain_suspended` was mapped straight to exit 4.

**Fix.** Before it says `not_found`, the search refreshes the registry and asks any chain that is new; if that fails, so does
the command. Exit 4 comes only from a client's proven refusal, or from a change of the registry. Reading the same code showed
a third way: when one chain said "committed" and confirming that met a `not_found`, the exit code was 7. It is 5.

**Tests.** `TestNoSlipOrFaultOfTheUsersMachineHidesOrChangesAPayment/a_chain_that_is_new`, `TestNoGatewaysWordMakesBuildingAgainSafe`.
