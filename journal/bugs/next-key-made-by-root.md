# `sudo harborline member new-key` took a node down

**Found by** a test of the operator's tools.

**How it showed.** The node ran as its own user, as under the unit file. Once the change was admitted it exited with "permission denied" at each
start, and kept its retired key.

**Cause.** `next.key` belonged to whoever ran the command, with mode 600.

**Fix.** It is given the owner of `node.key`. If that fails, the command prints no key.

**Test.** `TestANextKeyThatRootMakesBelongsToTheNodesUser`, which needs root and is skipped without it.
