# A start checked only a sample of the archive

**Found by** a review of storage, which gave three of four nodes in turn an archive that lacked some files.

**How it showed.** Each node was ready, redundancy was whole, and saved payments were then unreadable. With a bucket that took a second for
each read, a node was ready only after a minute (both from that review's runs).

**Cause.** A start probed 64 files, one after another, and took the rest for present. A running node came to one file every 5 s.

**Fix.** A census lists the archive and compares names and sizes with the catalog. The archive counts only once a census has ended: after a start,
after a loss, and after 20 s of silence. What the list lacks is probed, so a list that is late raises no alarm. Without a list, every file is probed, 16 at a time.
A running node repeats the census at the pace of one page of 1,000 names in 5 s.

**What lost.** A larger or better spread sample: any sample misses a small loss. The lists of 1,000 numbers that a search uses: a folder is read whole for
each list, so a census takes 100,000 numbers at a time.

**Cost.** One list request for each 1,000 files before a storage node is ready, and at most 17,000 a day afterwards. A key that may not list makes that one
read for each file. A file of the right size with wrong bytes is still found only by a reader, or by the whole read of each minute.

**Tests.** `internal/core/disklog/census_test.go`.
