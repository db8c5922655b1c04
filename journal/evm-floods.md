# Floods of EVM chains that are still open

## Small loops

Only gas past 1,000,000 draws on the share of large calls. We tried 250,000. This is what one burst at the default budget lets through, with one replica's time on a busy machine:

| gas of each loop | with 1,000,000 | with 250,000 |
|---|---|---|
| 1,000,000 | 515 M gas, 1.1 s | 22 M gas, 0.05 s |
| 250,000 | 567 M gas, 1.3 s | 567 M gas, 1.5 s |
| 100,000 | 713 M gas, 1.7 s | 713 M gas, 1.9 s |

The gas is the sum of the limits. So a flood only has to send smaller loops, which take longer still. Worse, 22 loops then got a token's transfer with a limit of 300,000 refused, which had taken 515. That lost.

Not built: to count a run's computing apart from its use of state, as for precompiles. That is known only after the run. To refuse runs by their limit
[starves ordinary calls](bugs/precompiles-starve-ordinary-calls.md). To discard them afterwards makes free the loops that now pay, which is the next flood.
An owner can lower `--gas-per-second` or choose a higher base fee. A price of gas that rises under load would be a cure, and another version of the application.

## Work before a refused precompile

A discarded run pays nothing, so such runs must be bounded. At that bound, a run must be refused before it begins. Only its sender, callee, data and limit are known then, and a flood can change or imitate each at no cost.
To charge it, the transaction would have to fail and use its nonce, so others' load would make an honest call revert. That trades a wait for a wrong result. Nothing was built.

## The allowance for failed bundles

A gateway allows a server so many failures, and any open bundle may become one. So a server's callers share something finite, and enough addresses can fill it. [One alone no longer can](bugs/one-caller-fills-a-servers-allowance.md).

Not built: a bound for each chain. The server cannot tell which of a waiting bundle's chains has stopped, so two stuck sets that both have `payments` would hold up every bundle with it.
Nor can old bundles stop counting: whoever runs a chain could keep many open and fail them at once, and the gateways would refuse all of the server's callers.
