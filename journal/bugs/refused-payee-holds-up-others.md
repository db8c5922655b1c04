# One payee that the token refused held up others' withdrawals

**Found by** a test of the port, on real processes.

**How it showed.** Beside a refused withdrawal of the whole cap, 10 tokens waited over four hours. By reading, the relay's failing step also kept it from deleting old leaves.

**Cause.** The relay kept room for a large withdrawal before it had tried it.

**Fix.** It tries a leaf first. One that reverts gets no room, and is tried again with the next statement. Old leaves are deleted by a task of their own.

**Tests.** `TestNeitherAFullVolumeNorARefusedPayeeHoldsOthersUp` in `evm/cmd/harborline-port`.
