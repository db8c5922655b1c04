# `start` did not run a new executor

**Found by** a test of the operator's tools.

**How it showed.** Its folder was in `net/nodes`, as the guide says, and `start` said that it lacked one.

**Cause.** A new executor was looked for only where `chain new-executor` puts it.

**Fix.** It is looked for by its key among the nodes too. The folder must hold a chain's genesis data, or an owner who lists another
node's next key would have that node's folder started twice.

**Test.** `TestANewExecutorsFolderIsFoundAmongTheNodes`.
