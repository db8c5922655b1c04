# A lone survivor forgot its fetched slots in a restart

**Found by** a review of what the journal had left open.

**How it showed.** A sequencer was catching up when all others were destroyed. It told of 46 slots, and after a restart had 34. Nobody else had the rest.

**Cause.** Fetched slots were written once a page was full, catching up ended, or the node renounced its era. Here none of those came.

**Fix.** They are also written once catching up has brought nothing for a second. A survey watches for three, so a plan rests only on what is on disk.
Writing each fetched slot at once lost, since it doubles the writes of every catching up. Writing them when asked lost, since anyone may ask.

**Cost.** One record of the journal for each standstill.

**Test.** `TestASurvivorThatRestartsKeepsTheSlotsThatItHadFetched`.
