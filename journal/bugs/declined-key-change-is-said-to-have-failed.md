# `account replace` said that keys stay as they are, and they then changed

**Found by** a test of the command line. Gateways declined a change whose expiry was too far ahead. The command exited with 1 and said that the keys "stay as they are".
The same bytes committed a few seconds later.

**Cause.** The summary of the chains that were left out counted only an unknown fate as open. A gateway's word that it declined has no proof either.

**Fix.** If a chain's change was declined, or the bundle before it, the keys "may not have changed", and the exit code is 9. An unknown fate on any chain still gives 5.

**Cost.** None.

**Test.** `TestKeysAreNotSaidToStayWhileTheirChangeCanCommit`.
