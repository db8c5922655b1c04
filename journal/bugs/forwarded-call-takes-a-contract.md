# Whoever could make a contract call the system contract owned it

**Found by** a review of the known issues. A test written for the fix found the same in `credit`.

**How it showed.** A contract that passes calls on to all but a few targets placed an errand for any caller, and that made any call from its address. In a leg, `credit` added a chosen amount to any slot of its storage.

**Cause.** Both functions took a plain `CALL` for the contract's will. On Ethereum a call gives its target no such power, so unchanged contracts do not guard against it, and the upgrade to version 6 gave it to their callers.

**Fix.** From version 7 a contract must show that it means it. Either the calling code has the function's selector, which a mere forwarder lacks, or it makes a `DELEGATECALL`, which on Ethereum too hands over everything.
A message that goes straight to the system contract needs neither, nor does a constructor. At first any call of a wallet's own transaction was spared too, until a test had a plugin take such a wallet. go-ethereum tells only a tracer which code calls a precompile. So a run that reaches such a call without an easy answer is made again with one.

| option | why it lost |
|---|---|
| a tracer in every run | it is on the path of every instruction |
| a mark in transient storage | contracts of 0.6.0 lack it, and a Safe would need a helper contract. A `DELEGATECALL` to a missing helper succeeds, and places nothing |
| ask the contract, as ERC-1271 does | a Safe would need a new handler, and a fallback function may answer yes by chance |
| act from a derived address at home | a Safe would have to move its tokens there first, and it does nothing for `credit` |
| spare all contracts that were deployed under version 6 | the state does not say when, and a new unchanged contract is as unwitting as an old one |

These were settled by argument.

**Cost.** Version 7 (`UnwittingContracts`). A Safe that has placed no errand yet must use operation 1. A contract that cannot make a `DELEGATECALL`, such as a timelock, cannot begin to place errands. What was paid to its party is then out of reach, unless it places one before the switch.
The transactions of a Safe or a proxy that use these functions run twice, and the first run counts against the precompiles' share of gas. Other runs set one more flag.

**What is left.** A contract that has placed an errand under version 6 keeps the plain call, or its funds could be out of reach. One that names the function and also forwards calls must forbid the system contract itself.

**Tests.** `TestOnlyAContractThatMeansToPlacesAnErrand`, `…HasItsStorageCredited` and `TestOnlyAContractThatPlacedErrandsUnderVersion6NeedsNoConsent`.
