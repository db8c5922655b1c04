# A store that was set aside kept its successor from being saved

**Found by** a reading of the executor's start, and reproduced on a simulated disk.

**How it showed.** With no room for two stores, no checkpoint was ever written again.

**Cause.** `chain-aside` was deleted only after a checkpoint, which needed its room.

**Fix.** It is also deleted when a checkpoint finds the disk full, once the chain has caught up or has paused for its unsaved work.

**What lost.** Deleting it at the first full disk: its fault may pass, and until the chain has come as far as it can, it may be the quicker way back.

**Cost.** On such a disk a later start cannot go back to that store.

**Tests.** `TestAStoreThatWasSetAsideMakesRoomForTheNewOne` in `internal/executor`.
