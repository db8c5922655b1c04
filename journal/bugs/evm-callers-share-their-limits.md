# An EVM server's callers shared their limits

**Found by** a reading of the EVM server.

**How it showed.** 250 addresses counted as 149 callers, and as one behind the proxy that the manual advises for TLS. So one user's failed bundles got others refused. One machine with an IPv6 subnet counted as 163.

**Cause.** A caller was a hash of the connection's address in one byte, so that its state fitted into fixed arrays.

**Fix.** The server finds the address with the gateway's code, and keeps state only for callers with calls or debts. It believes a proxy on its own machine, and those of `--trusted-proxies`.

**What lost.** To believe no proxy by default, as a gateway does. Behind one that passes a forged header on, a stranger can use up the server's allowance. But without trust he uses up the one caller that all share, which is smaller.

**Cost.** Two more locks for each transaction. Not measured.

**Test.** `TestEachMachineIsOneCallerOfItsOwn`.
