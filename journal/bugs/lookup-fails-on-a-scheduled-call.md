# `harborline lookup` called a scheduled call malformed

**Found by** a test of the command line, with an id that `history` showed. It exited with 2 unless exactly one chain was named.

**Cause.** The command fetches a commit's submission to learn its other chains, and a scheduled call has none.

**Fix.** Such an id proves that it belongs to one chain, so that chain's word is enough, as in the library and the explorer. It costs nothing.

**Test.** `TestAnAuthorsChainJoinsARunningNetwork`.
