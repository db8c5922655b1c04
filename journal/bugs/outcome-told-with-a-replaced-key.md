# A gateway told an outcome with a key that it knew to be replaced

**Found by** reading, while narrowing [an excuse of the simulator](../loosened-checks.md), and staged in the tests of the gateway.

**How it showed.** A client refused an honest gateway's ending, as no quorum, and had to ask again. Nothing false was believed.

**Cause.** Signatures can wait: for their slot, for their check, or for the outcomes to be opened. If the chain's executors changed meanwhile, the gateway
delivered them all the same, and took them for the new executors'.

**Fix.** An attestation is delivered only while the executors that signed it are the chain's. Otherwise a poll gets new signatures.

That left one turn: a gateway could prove an ending, learn of new executors or sequencers, and then send it. So the words of a turn are now only recorded, and its end
decides. A change can still overtake an answer that has left the core, and the client then asks again.

**What lost.** Keeping the signatures of those who stay. The gateway does not do that for a bundle's other words either.

**Cost.** An outcome that is on its way at such a change waits for a poll, even if its own signers stay.

**Tests.** `TestAnOutcomeThatWaitedForItsSlotIsNotToldWithAReplacedKey`, `TestAnOutcomeIsNotToldWithAKeyThatWasReplacedInItsTurn`, and the simulator, which has no excuse for it.

## Again, with unchecked signatures

Once gateways [left signatures to the client](../unchecked-signatures.md), 3 of 6,000 seeds showed this again: 213,009,368, 213,010,237 and 613,008,058 at e013c09f. A replaced executor's message
was still on its way when the gateway learnt of the change. A link names the seat and not the key, so the gateway took it for the successor's.

A gateway now checks the signatures for every slot that other executors ran. That needs no timer, and costs nothing for later slots. We did not widen the simulator's excuse for a liar's signature, though the
client recovers in the same way. `TestAnOutcomeIsNotToldWithAKeyThatWasReplacedWhileItWasOnItsWay` fails without the fix.
