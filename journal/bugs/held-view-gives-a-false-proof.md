# A held view gives a proof that does not verify

**Found by** a test of the state.

**How it showed.** On a quiet chain, a key's proof in a slot that was [held](audit-outlasts-its-slot.md) past 1,024 later ones did not lead to that slot's root.

**Cause.** A proof undoes the later slots' changes. A held view passed for one that still has them all.

**Fix.** Such a proof is refused as `slot_too_old`.

**What lost.** Undoing the view's own values too: that would walk up to a whole state while the next root waits.

**Cost.** None.

**Test.** `TestAHeldViewGivesNoFalseProof` in `internal/executor/state`.
