# Archived files that were listed but could not be read counted as held

**Found by** a review of [the census](archive-was-only-sampled.md), by reading. We staged its four leads in simulated time, on 150 files.

| lead | how it showed | fix |
|---|---|---|
| a file has the right size, but the wrong permissions or a cold storage class | the archive was vouched for at once | A list says which files are locked: a folder opens each, and a bucket names the class. Those are probed, and so is the oldest file |
| the same, where no list shows it, as with a bucket's policy | nothing was found until the probe of every 5 s came by | A start probes every file once, without waiting for that. After one bad file, the archive counts only when all have been probed |
| a run of bad files | 1 of 120 was reported after 30 s | Up to 256 are on trial at once, beside a file that has just answered. All 120 are reported by then |
| a list that fails | it was asked for again after every 64 probes, and each try can take 10 s | The probes between two tries double |
| a demand during a census was dropped | a file that went in an outage, between a list and its probes, was vouched for | Another census follows |

**Cause.** The census took a name and a size for a file that can be read, and the trial had room for one file.

**The same mistake.** The failure of a bad file counted as an answer of the archive, so a run of them would have hidden an outage. The probes pass them over.

**What lost.** Probing every file before a node is ready: at 19,000 files a day, a year's archive takes hours at each restart. Starting a census anew at each
demand: its own finds would do that again and again. The file that was last read as the witness of a trial: a cache is likeliest to answer for that one in an outage.

**What remains.** Files whose refusal no list shows, the oldest not among them, count until a probe has come to them and their trial has ended: 20 s after a
start in a small archive. That is as with wrong bytes. A restart forgets which files are bad, so they are tried again, 16 a second, while the node is not ready.

**Cost.** One read of a byte for each file after each start, and after a bad file. A folder's list opens each file. A loss or an outage can take two lists in place of one.

**Tests.** `internal/core/disklog/unreadable_test.go` and `internal/process/archive/locked_linux_test.go`.
