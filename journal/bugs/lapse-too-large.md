# A proof of expiry could pass its limit

**Found by** a test of the registry's formats. A slot that is final only by 1,500 descendants gave a `Lapse` of over 128 KiB, which no gateway decodes. Its lost batches could not be given up.
We have not seen such a slot on processes.

**Cause.** The client always took the very slot of the loss.

**Fix.** If that proof is too large, it takes the last descendant, which the same votes make final. A higher limit lost, since there is none on descendants.

**Cost.** The change waits for the time between the two slots.

**Test.** `TestALapseFitsThoughItsSlotIsFinalOnlyByManyDescendants`.
