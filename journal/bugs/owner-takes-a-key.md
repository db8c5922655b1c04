# An owner could take a node's next key

**Found by** a test of the guards.

**How it showed.** An owner listed the public key that `member new-key` had printed as an executor's. At its next start the
sequencer took that seat for its own, and refused its data. The message's advice would have erased its true key.

**Cause.** A folder took its next key once that had any seat, and the log asks no executor's key for its consent.

**Fix.** A next key counts only in a seat that the admins give. A key that has retired from such a seat is erased even if an
owner has listed it since. `new-key` makes another key if an owner has listed the last.

**Rejected.** A signature by each new executor's key. It would change the signed bytes of every chain's change, and its commands.

**Left.** An owner who learns a key before its change is admitted can still get that change refused. The admins then make another. Letting the
admins' change win would give one key two seats, while links and folders find a node's seat by its key. It would also let admins seat a key whose secret an
owner really has. Neither was built.

We looked again for a fix under version 3, and built none. All of this is reasoned:

| option | why not |
|---|---|
| a new executor's key signs, in the entry or among the approvals | the log cannot tell this theft from an honest owner who lists `KEY@HOST:PORT` as both releases tell them to, so it would refuse those too |
| the admins' change wins if the new key approves it | the node's machine must then sign each change, which is more work than making another key. And the key still has two seats |
| keys of shared nodes come from a class that executors may not use | `keygen` does not know a key's role, and some keys that exist would fall in that class |

Each refusal costs the owner one of its chain's 100 unaided changes, and shows who did it.

**Test.** `TestAnOwnerWhoListsANodesKeysChangesNothingForIt`. `TestAnOwnerWhoLearnsANextKeyCannotGetItsChangeRefused` is expected to fail.
