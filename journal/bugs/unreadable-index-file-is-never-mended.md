# An unreadable file of the archived index was never mended

**Found by** a test of storage, on running processes.

**How it showed.** The node stayed unready, and served no batch that the file listed.

**Cause.** A failure counts against a file only if another file answers, and that one was sought in the same log.

**Fix.** The log of pages also takes a file of the shards as its witness. That alone did not suffice after a start, when the doubt of the first file that failed was never due. It now belongs to the review.

**Options that lost.** The node's mark is too short for a read of the same length.

**Cost.** One further request for each probe while no page answers.

**Test.** `TestPagesThatAllCannotBeReadAreMadeAgain`.
