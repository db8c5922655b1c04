# A recovery lost an owner's objection

**Found by** a test of restores.

**How it showed.** A backup was taken between an appointment and the owner's objection. After the restore, the appointed account took the chain.

**Cause.** An appointment takes the log's silence for the owner's consent. A log that has lost slots proves no silence.

**Fix.** Under version 5 of the rules, no appointment stands that is older than an era which may have lost slots. The plan lists those that it ends.
The rules of the take-over's slot decide, so old logs replay, and a backup from version 4 is covered once its first block has switched.

Starting the period again lost: an owner who was told that the objection had been admitted has no reason to look.

**Cost.** After such a recovery, a chain whose owner's key is really lost needs a new appointment, and the whole period again. Clients of release 0.4.0 still show the old one.

**Test.** `TestARecoveryThatMayHaveLostAnObjectionEndsTheAppointment`, which also holds version 4 to what it did.
