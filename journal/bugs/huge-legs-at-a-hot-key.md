# Legs far over 16 KiB got tickets, and then aborted as `busy`

**Found by** a study of [heavy legs at a hot key](../rush-at-the-limit.md#heavy-legs-at-a-hot-key), which left it open. In a flood of 100 legs of 64 or 200 KiB at one key, some were saved and then aborted.

**Cause.** A leg runs again for each one that it waits behind, and the chain charges each run by the size of its input. A ticket stakes that cost. But a leg that is too large for a dry run came with
no size, so each counted as 16 KiB, and the stakes were up to sixteen times too small.

**Fix.** `AskTickets` ends with the sizes, if any of its legs has no dry run. Release 0.6.0 leaves that field out as it reads, and an executor that is not told counts 16 KiB as before.

**Cost.** Fewer such legs get tickets at once. The others wait in their gateway, and are refused after a second.

**Test.** `TestLegsFarTooLargeForADryRunDoNotOverfillAHotKey`, of which three of the four cases failed before.
