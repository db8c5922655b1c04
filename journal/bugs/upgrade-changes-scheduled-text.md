# The switch to version 5 changes text in a scheduled call's arguments

**Found by** a test of [an earlier fix](keys-that-are-not-text.md), on real processes. No release had it.

**How it showed.** A call was scheduled under version 4 with U+10FFFD in a string. Under version 5 it got the byte 0xFD in its place.

**Cause.** Arguments were read by the rules of the run, and version 5 spells bytes with the last 128 code points.

**Fix.** Arguments that spell a byte begin with a space, which no earlier version wrote. All others are read as text.

**Options that lost.** A field in the appointment would also need one in a waiting call, in its snapshot and in the interface that decodes calls.

**Cost.** One byte of such arguments.

**Tests.** `TestAnUpgradeOfTheRulesChangesNoTextOfAScheduledCall` in `internal/executor/resolve`.
