# A storage group in use had no gateway

**Found by** a test of the operator's tools.

**How it showed.** Of three gateways the middle one was removed, and two groups were put in use. Both gateways stored with group 0. When that lost its quorum nothing
committed, beside a sound group.

**Cause.** Gateways are dealt to groups by their seats' numbers, vacant seats included. The log's check counts only the seats that are held, and a removal was not checked.

**Fix.** A gateway refuses a choice of groups, or the removal of a gateway, that would leave a group in use without one. The message says what to do.

**Option that lost.** Dealing by rank among the held seats. Sequencers check stored blocks against the dealing whenever they read them, and a removal would move other
gateways with their batches on the way.

**Cost.** The admins may have to add a gateway first. A network that is in that state already stays so until they do.

**Test.** `TestNoChangeLeavesAStorageGroupInUseWithoutAGateway` in `internal/gateway`.
