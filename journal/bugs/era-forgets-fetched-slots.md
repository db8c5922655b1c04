# A recovery kept slots that its only survivor then forgot

**Found by** the simulator: seed 1,213,003,042 of the fast build, at 6b0bcb88.

**How it showed.** Three sequencers of four were destroyed while the fourth was catching up. It told the admins that its log went to slot 54, and they began an era after that slot.
It entered the era with 33 slots. No sequencer had the other 21, so the era never had a slot, and a second recovery would have had to give them up.

**Cause.** A sequencer writes the slots that it has fetched once a page is full, or once its catching up ends. This one knew of later slots that nobody had any more, so its catching up never ended.
When it renounced its era it wrote all that it knew but those slots. A node enters an era by starting again from its disk.

**Fix.** It writes them too, before it signs its renunciation.

A survivor that was restarted before the plan was carried out still forgot them: see `restarted-survivor-forgets-slots.md`.

**Test.** `TestAnEraKeepsTheSlotsThatItsOnlySurvivorHadJustFetched` fails without the fix.
