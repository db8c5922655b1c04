# An owner could take a node's next key

**Found by** a test of the guards.

**How it showed.** An owner listed the public key that `member new-key` had printed as an executor's. At its next start the
sequencer took that seat for its own, and refused its data. The message's advice would have erased its true key.

**Cause.** A folder took its next key once that had any seat, and the log asks no executor's key for its consent.

**Fix.** A next key counts only in a seat that the admins give. A key that has retired from such a seat is erased even if an
owner has listed it since. `new-key` makes another key if an owner has listed the last.

**Rejected.** A signature by each new executor's key. It would change the signed bytes of every chain's change, and its commands.

**The refusal.** An owner who learned a key before its change was admitted could still get that change refused. Under version 4, no owner may list a new key that starts
with `5ea`, and `new-key` and `keygen --genesis` draw keys until one does. That takes 4,096 tries on average.

We had rejected this once, since `keygen` does not know a key's role. But it knows enough: an executor's folder for a running network has its chain's genesis data, or is shared.
Executors that already have such a key keep it. One in 4,096 of the folders that an earlier release made, and that have no seat yet, must be made again.

| option | why not |
|---|---|
| a new executor's key signs, in the entry or among the approvals | the log cannot tell this theft from an honest owner who lists `KEY@HOST:PORT` as the releases tell them to, so it would refuse those too |
| the admins' change wins | one key would have two seats, while links and folders find a node's seat by its key |

**Tests.** `TestAnOwnerWhoListsANodesKeysChangesNothingForIt`, `TestAnOwnerWhoLearnsANextKeyCannotGetItsChangeRefused`.
