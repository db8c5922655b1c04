# A user's long key stopped the manual's own migration

**Found by** a test of a chain author's work, with the tutorial and the recipe as they are written.

**How it showed.** A user opened a show with a name of 245 bytes. The migration moved it from `show` to `staged_show`, the
key passed 256 bytes, and every executor exited, again at each start.

**Cause.** A table's name counted toward the limit on keys, and the only way to change a table is to give it a new name.

**Fix.** Under version 3 the limit is on what follows the name and its slash. So a key that fits one table fits all.

| rejected | why |
|---|---|
| raise `MaxKeyBytes` | the key that marks a migration is one byte longer, and is in old roots. A user would fill the new limit too |
| lower the limit on the key's own part | keys that exist could no longer be read |
| skip an entry that fails | it would lose data without a word |

A visit that makes a key or a value larger in another way can still fail, and its owner then repairs the program.

**Test.** `TestAKeyThatFitsOneTableFitsAll`.
