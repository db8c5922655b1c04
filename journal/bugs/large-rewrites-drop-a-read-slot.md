# Rewrites of large values dropped a slot that was being read

**Found by** a test of long reads, on real processes.

**How it showed.** While 40 values of 8 KiB were rewritten 60 times a second, a reader got `slot_too_old` after some 320 slots, though only 320 KiB differed.

**Cause.** A slot is forgotten after 1,024 slots or 64 MiB of overwritten values. A read was noted only from half of the first bound on.

**Fix.** It is noted from half of either. Noting every read lost: ordinary reads would take the four places of held slots.

**Cost.** On such a chain, held slots now take their memory, within the same bounds. A slot is held only if it is read between 32 and 64 MiB.

**Test.** `TestAViewLastsWhileItIsReadThoughLargeValuesAreRewritten` in `internal/executor/state`.
