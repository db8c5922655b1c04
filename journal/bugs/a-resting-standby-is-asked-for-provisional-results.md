# A gateway asked a resting standby for provisional results, and got none

**Who found it.** A test of the gateway, which failed at half of all seeds. It had been given a further wait of 20 ms instead.

**Symptom.** A client that asked for provisional results heard none of one chain.

**Cause.** A gateway asks the executor whose answer last came first. A standby answers too while it serves, as after each start, and can be the first. It then goes to rest without a word, and the request went unanswered.

**Fix.** If the standby was first, the gateway asks a primary of the same quorum.

**Cost.** Across regions a standby never rests, and may be the nearest. Provisional results then come from further away, but no later than the outcome's second signature.

**Test.** `TestProvisionalResultsAreAskedOfAPrimaryEvenIfTheStandbyWasQuickest`. The old test now passes at seeds 1 to 12.
