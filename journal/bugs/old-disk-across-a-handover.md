# A disk from before a hand-over could pass for current

**Found by** reading, in a test of old disks. Six runs of real processes did not show it. The simulator does, once slots overtake the
answers about views: two sequencers of four, on old disks, signed second blocks with a third that was behind.

**Cause.** A disk was shown to be old only by votes in a peer's `Views`. Decisions of a later epoch cannot be checked, so they were
passed over. The slots then came as history, whose proofs held the forgotten votes, and nobody looked.

**Fix.** A joining node looks for its own vote in each slot that it adopts, past the floor that its journal had. Below that floor the
journal has been cut, and lacks votes rightly. With a peer missing, it does not sign before it has the slots that it knows to be final.

**Left.** A disk whose forgotten votes no live peer holds cannot be noticed, and counts as one of the f faults.

**Test.** `TestDisksFromBeforeAHandoverAreShownToBeOldByTheSlotsThatTheyFetch`.
