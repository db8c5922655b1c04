# A lost slot looked like an outage

**Found by** a test of restores. On a healthy network, `fetch` from a slot that was given up said that too few sequencers answer.

**Cause.** Gateways have no `lost_slots`, and a sequencer stayed silent when asked for such a slot.

**Fix.** It answers a gateway with `SlotLost`. On a quorum's word, the gateway refuses the fetch, page or read as `slot_too_old`, and says that the slot is lost.

**Rejected.** `lost_slots` on gateways: one more place to keep right, and a wrong entry would hide sound slots. A new code: installed clients know this one.

**Cost.** One kind of message, sent only under version 5 of the rules, since older gateways cannot read it.

**Tests.** `TestASlotIsCalledLostOnAQuorumsWord`, and `requireAllBut` in the sequencer's tests of lost slots.
