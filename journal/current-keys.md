# Judging statements by current keys

**Problem.** A client judged an executor's statement by the keys of the slot that the statement named, and the signer
chooses that slot. A test with one retired key and the chain's one liar proved a payment that was never ordered. The same
rule kept successors from signing for old slots, so after two replacements a resend hung. And a chain that attested slot
2^62 raised the floor of a client's reads of every chain.

**Options.**
- Tie the slot to the id's period of validity. It needs each slot's time, does nothing for reads, and leaves successors mute.
- Use the newest keys that the client knows. That cures both, but lying gateways could hide a replacement for ever.
- Use the newest keys, and require a recent final header beside each answer. The header commits to the registry, so it
  bounds the hiding, and it also bounds the slots that a statement may speak of.
- For the floor alone, keep one for each chain. It is cheaper, but the client would still hand over a slot that does not exist.

**Choice.** The header. It goes in every message that has a proof (about 450 bytes), since sending it only on a change
would make a client's state depend on messages that it had no reason to check. A client checks one header a slot,
whichever gateway sends it first. The floor of reads is now the newest header verified, which also covers events.

**The age is one minute.** Shorter would fail clients whose clocks are a little ahead, after their payment has committed.
The lifetime of a submission (10 minutes) would accept every clock that could submit before, but leaves a stolen key
useful for that long.

**Cost.** Gateways followed the log by MACs, and cannot pass those on, so they now check five signatures a slot.

**Verified reads by default.** Signing each reading would cost two signatures and four checks a read. An executor now signs
the Merkle root of a round's readings, and gateways and clients remember signatures that held (`sig.Memo`). Unsigned final
reads are gone, which removes a mode from the gateway.

**Time in readings.** An executor hears only of the slots that concern its chain, so it does not know the time of the slot
that a read names. Following every slot would wake 120 executors 62 times a second. So the gateway states the time, and
the reading says which time it saw. The executor takes the gateway's word if it knows that the root stood at that time, so
the reading is true even if the gateway lies. Otherwise it asks the sequencers for the slot's header.

At first it moved such a time into the period that it knew. That was wrong whenever a timer changed the root in a slot that
the executor had skipped, since it then knows neither where one period ends nor where the next begins. Two patches covered
delivered timer slots, and the rest was put down to catching up, until the checker saw a reading 26 ms early on a chain
under no fault. Executors also skip a timer's slot while slices come in a row. Widening the period to the next delivered slot would
need no message, but a lying gateway could then show a bundle as open past its deadline. A header costs a round trip and five
signature checks, only for reads next to such a slot, or before a loaded state has run one. `read_time_test.go` has the cases.

**A race that is left.** An answer signed just before a replacement may reach a client just after it. The client sends the
request again without blaming the gateway, if its registry grew during the attempt.
