# A chain that had left the bank was told that its calls fail

**Found by** a test of [the fix for tables' names](table-names-collide.md).

**How it showed.** A chain of 450da15 had left the bank in its second version, and kept a `balance` of its own. Its calls worked, but each start of an
executor warned that they fail, and advised a migration.

**Cause.** The warning used the check for a new chain, which judges a program from its first version on. Calls are judged by the version that runs, and by
those that the chain has left under version 3 of the rules.

**Fix.** An older chain is warned only of a table that the calls' own rule finds taken, in the version that its registry last changes to or in a higher one.

**What lost.** Judging the program's newest version alone: the chain may not have reached it, or may have left the bank under version 3, which keeps `escrow` taken.

**Cost.** None to calls. The warning goes by the folder's registry, so a folder that has yet to learn of the upgrade still gives it.

**Test.** `TestAnOlderChainIsWarnedOnlyOfNamesThatAreStillTaken` in `internal/process/daemon`. Two of its cases fail without the fix.
