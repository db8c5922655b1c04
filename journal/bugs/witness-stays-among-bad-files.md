# The scrub could take long to find an archived file that answers

**Found by** a test of storage, once another change had moved its random numbers.

**How it showed.** Seven of nine archived files were unreadable. The node was ready again after 24 to 29 s in 15 seeds, and after 47 s in one.

**Cause.** A failed read counts against its file only if another file answers. That witness was drawn at random, and was a bad file 24 times in a row.

**Fix.** The witness strides through the archive by the golden ratio. Taking the next file lost, since a run of bad ones can be thousands long.

**Cost.** None.

**Test.** `TestARunOfUnreadableArchivedFilesIsRebuiltTogether`.
