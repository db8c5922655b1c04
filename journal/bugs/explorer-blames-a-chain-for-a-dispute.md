# The explorer named the first chain for a disputed abort

**Found by** a test of the clients, by reading. We showed it in a browser with a page whose reason we set, and not with a lying chain on processes.

**Cause.** A bundle whose chains give different reasons aborts as `disputed`, with no culprit. The page took a missing culprit to mean a transaction's one chain, and so named the first leg's, which may be the honest one.

**Fix.** The page says what the command line says: the chains differ, and none is believed.

**Test.** "blames no chain for an abort that is disputed" in the browser's tests fails without the fix.
