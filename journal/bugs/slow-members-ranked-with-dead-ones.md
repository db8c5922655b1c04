# With five storage nodes out, reads of old batches waited for the dead

**Found by** writing a test for the known issue that such reads can be slow. My first try killed five of twelve, and showed nothing: five batches took 190 ms.

**How it showed.** After each of the seven others had once taken 600 ms for a chunk, as they do under many reads, four batches took 9 s in the simulator.

**Cause.** A member that has been slow is asked last for 10 s, and so is one that is silent. Once the live ones had been slow, all ranked alike, and each dead one that was asked first cost half a second for each row.

**Fix.** Silent members come after slow ones. The four batches take under half a second. Not measured on real processes.

**Cost.** None.

**Test.** `TestReadsAskSlowMembersBeforeSilentOnes`.
