# TypeScript's timeout left out the wait for other lanes

**Found by** a test of the clients.

**How it showed.** Thirty stored calls of one signer, each in its own lane, ended one after another. That took 90 s, with a `timeoutMs` of 10 s.

**Cause.** A call's time began with its pursuit, which comes after that wait.

**Fix.** It begins when the program makes the call. One whose time is up by the end of the wait is not sent.

**What lost.** A timer on the wait itself. The calls that it waits for began earlier and have the same timeout, so they end first.

**Cost.** A row of such calls that takes longer than `timeoutMs` is cut short. The one on its way ends as `timeout`, and those behind it are declined, as `out_of_order` if that one may still run.

**Tests.** "the timeout counts the wait for calls in other lanes" and "a call whose time is up is not sent" in `clients/typescript/test/line.test.ts`.
