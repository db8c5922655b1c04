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

**Test.** `TestAnOwnerWhoListsANodesKeysChangesNothingForIt`. `TestAnOwnerWhoLearnsANextKeyCannotGetItsChangeRefused` is expected to fail.
