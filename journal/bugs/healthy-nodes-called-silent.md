# A healthy network said that too few nodes answer

**Found by** tests of the gateway and of the known gaps.

**How it showed.** Four calls got `unavailable`, with every node well.

| call | cause | it says |
|---|---|---|
| overlapping lookups of one id | later callers joined an open question that was not asked again, and all ended with the first one's 3 s | `not_found`. The question is repeated when a caller needs a newer answer, and each has its own 3 s |
| `Lookup` by the header of what was never sent | the wait ended with one refusal, which named the first chain | `not_found`, after looking the id up on each chain halfway. Otherwise it names only a chain that gave no answer |
| `Fetch` of a slot that has not come | every timeout was blamed on sequencers or storage | `slot_not_reached`, if the gateway is current |
| a read exactly at a slot before a chain's first | executors asked for a slice that does not exist | `not_found`, at once |

**Wrong guesses.** With a caller every 8 ms the first did not show in the simulator: it takes one in every round of the barrier.
Our first fix ended the oldest caller when the question's time was over, though that one might have just come. The test caught it, once in 4,000.

**Cost.** One more lookup for each chain, for a header that has waited 5 s.

**Tests.** `TestOverlappingLookupsOfOneIDAreAllAnswered`, `TestEachLookupOfOneIDHasItsOwnTime`, `TestAnEndingBlamesOnlyAChainThatIsSilent`,
`TestASlotThatHasNotComeIsNoFaultOfAnyNode`, `TestAChainHasNoStateBeforeItsFirstSlot`. `TestAnEndingIsGivenWithoutSendingAndDoesNotHoldUpTheSubmission`
required the false `unavailable`, and requires `not_found` instead.
