# `account` said that keys stay as they are, after a change that could still commit

**Found by** a test of the command line. A declined change ended with exit code 1, and then committed.

**Cause.** The report of chains that were left out knew only an unknown fate as open.

**Fix.** A declined change or bundle is reported as "may not have changed", with exit code 9.

**Test.** `refusedRevocationSteps`.
