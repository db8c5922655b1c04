# Precompiles within the budget of gas stalled a chain

**Found by** a test of EVM chains.

**How it showed.** One account sent KZG checks at a fifth of the default budget. A bystander's payments waited up to 6 s.

**Cause.** The budget counted all gas under 1,000,000 a call alike, and a precompile's gas takes 30 to 100 times as long.

**Fix.** From version 5 of the rules on, precompiles have shares of their own, one for transactions and one for legs. A run is refused
before it starts, and smaller runs get a longer burst, so that they pass a flood.

**Rejected.** Refusing a run when it reaches a precompile would make all its work before that free. The share of large calls would have
starved deployments.

**Cost.** At the default budget, transactions can check about 300 KZG proofs or recover 20,000 signatures a second. The weights are
estimates. A paying flood of small precompile calls competes with all larger calls, though never with plain payments. Plain loops under
1,000,000 gas still count as ordinary gas.

**Tests.** `TestPrecompilesHaveAShareOfTheirOwn`. `TestFourthRulesKeepTheirInstructionsAndPrecompiles` holds version 4.

Refusing runs before they start [starved ordinary calls](precompiles-starve-ordinary-calls.md), and was replaced.
