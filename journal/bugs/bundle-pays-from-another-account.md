# `bundle --account` paid from another account

**Found by** a test of the command line. With `--from device --account ana`, a leg that gave the device's key in hex paid from the
device's own account, and the command exited with 0. Without `--from`, the account was ignored for every leg that named a signer.

**Cause.** Signers were compared as text, before names were looked up.

**Fix.** `applyAccount` compares keys, and refuses an account that applies to no leg. Applying it to every leg instead would have
had a co-signer act for it. The cost is that a file with an unused `account` is now refused.

**Test.** `accountSteps` in `TestCommandsOnALocalNetwork`.
