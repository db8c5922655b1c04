# A payment committed on a suspended chain, and was told `chain_suspended`

**Found by** tests of the operator's tools and of known leads.

**How it showed.** A payment that was in a batch when its chain was suspended committed some 200 slots later. And the resend of any committed
transaction got the final refusal `chain_suspended`, before and after its expiry.

**Causes.** Only the gateway's admission looked at the suspension: executors aborted a bundle's leg, but ran a transaction. And the gateway
looked for an earlier copy only of a bundle. That search also took a section that it could not read for one without the copy.

**Fix.** From version 3 of the rules, a transaction that is ordered while its chain is suspended aborts as `lagging`, as a bundle does. The gateway
asks a suspended chain about a transaction before it refuses it, and follows an expired one to its proven ending. If the log or
storage cannot be read, it says `unavailable`.

| option | why it lost |
|---|---|
| the log refuses a batch with a section of a suspended chain | that holds up the other chains in its lane, and it could still be ordered after a resumption |
| ask the chain before `chain_lagging` too | each shed transaction would become a lookup on a chain that is already behind. That refusal asks for a retry, which then gets the outcome |

**Cost.** A refusal for a suspended chain takes a lookup, or 3 s if its executors are down. An expired transaction then waits for them.

**Tests,** in `internal/gateway`: `TestATransactionOnItsWayToAChainThatIsSuspendedAborts`, `TestAResentTransactionOfASuspendedChainGetsItsEnding`
and `TestAResendIsNotCalledSuspendedWhileItsCopyCannotBeRead`.
