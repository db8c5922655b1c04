# A node that had been down refused an address that another seat had left

**Found by** a test of ordering.

**How it showed.** Two seats were moved while one of them was down. It then exited at each start, naming addresses that were no longer true.

**Cause.** It judged its `listen` by its folder's registry, before it had any way to learn a newer one.

**Fix.** It asks the gateways before it refuses, on the path that a new node takes for its seat. If none answers it still
refuses, and says that it could not ask: waiting would hide a folder that really is misplaced.

**Test.** `TestANodeAsksWhetherAnAddressHasBeenLeftBeforeItRefusesIt`.
