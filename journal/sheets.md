# A checker whose memory does not grow with the run

**Problem.** The first generator took every other's rows after the load, and made all checks alone. That took about 550 bytes for each submission: 25 GB for
[half an hour at peak](soak.md), and an estimated 33 GB for each minute at a million a second. The checks then took minutes, and read back only a sample.

**Design.** A generator's record is cut into sheets. Once a sheet's attempts have ended, its generator looks up what is unknown, reads it back, checks and counts it, and drops it.

- **Chains are dealt to the generators.** After each sheet they exchange what it says of each chain, and each replays its own chains.
- **A replay needs to know how far a history is complete.** What is sent after a slot was told cannot be in that slot. So a sheet's newest slot that was told before the next sheet's first row was due is
  complete for that generator, and the least of those is complete for all. A later row that names an earlier slot is a violation, which no check found before.
- **Fresh reads** need only two times for each slot: when it was first told, and when the last read that was answered at it began.
- **Data can be lost after its sheet was read back,** by a later fault or on its way to the archive. So 64 rows of each sheet that is checked during the load are read again in the end.
- **Waits go into histograms,** but for bundles, which keep 16 bytes each so that the main figure and the worst window stay exact.

**Options left out.**

| option | why not |
|---|---|
| always checking during the load | on one machine it takes cores from the nodes, and changes the figure that the run is for. So 4 million rows wait, which covers every workload but the soak and the largest |
| links between all generators | each needs an address and an open port. The first one passes the bytes on unread instead: an estimated 50 MB a second at a million submissions |
| deciding exposure as the run goes | it depends on the run's longest recovery. Sheets within a minute of a blackout are held until the end instead |

**Measured.** One run each, side by side on a busy machine: 900,000 submissions in 5 minutes, all read back. Sheets and their tables were 64 times smaller than the default, so this stands for 58 million.

| | the generator's peak memory after 1, 3 and 5 minutes, and in the end (MB) | from the end of the load to the result |
|---|---|---|
| before | 568, 640, 829, 1,024 | 38 s |
| with sheets | 259, 383, 390, 443 | 6 s |

Both examined exactly as many cases of `serial_replay`, `final_reads` and `saved_data`.

**A wrong first try** took 6 GB. Its sheets were small and its tables were not, so each sheet cost some 15 MB. The network also left a few submissions unanswered, and such a sheet waits until they have expired, since a paused gateway
could still order them. So a run with unanswered submissions holds a further minute of sheets at most.

**What still grows** with a run: the roots that replicas report, a crowd's sightings with 64 bytes for each submission, random arrivals with 8, and the rows of EVM chains.
