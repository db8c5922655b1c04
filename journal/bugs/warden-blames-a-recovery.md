# A new warden with a full volume stopped for good, and blamed a recovery

**Found by** a test of the port, on real processes.

**How it showed.** It could not write its leaves for some statements, and then exited with 3.

**Cause.** A failed write began the reading of the history anew. The first statement to compute had been chosen once, before the warden had signed any, so the new reading passed over the signed one and took it for lost.

**Fix.** Each reading asks the record. A failed write no longer ends a reading: the file is written later, and a warden signs only after that. So a full disk no longer blinds a guardian either.

**Tests.** `TestNeitherAFullVolumeNorARefusedPayeeHoldsOthersUp` in `evm/cmd/harborline-port`.
