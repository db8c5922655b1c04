# A sequencer does not start on the log that it has taken back

**Found by** a test of the fixes to restores, on real processes.

**How it showed.** After the manual's steps for `data/lost-ERA`, the node waited for a registry with the era that it had left.

**Cause.** `data/owner.json` still named that era. The test of those steps runs below the code that reads this file.

**Fix.** The steps delete it too, and the node writes it anew. Ignoring its era lost: it keeps data from running with a stale registry.

**Cost.** None.

**Test.** None in CI, since only the manual changed. The steps were run on a network of real processes.
