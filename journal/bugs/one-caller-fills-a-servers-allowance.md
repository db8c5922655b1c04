# One caller's open bundles filled an EVM server's whole allowance

**Found by** a test of the EVM server.

**How it showed.** One address sent 50 large bundles that waited for a stopped chain, each with another set of chains. Another's bundle on a healthy chain waited until they ended.

**Cause.** A caller was bounded for each set of chains, and not in all.

**Fix.** A caller's open bundles together must leave a quarter of the server's room, as those of one set do. Two sets' worth always pass, so one stuck set holds up none of its others.

**What lost.** To count only the bundles that have been sent: all of a caller's sets would pass while the server is full, and then fill it again.
Our first fix left out the caller's debt. A test on real processes then hung up on the stuck bundles one by one, which let in more each time, and others waited for 3 to 3.7 s.
Several callers can still do the same harm: see [what is left](../evm-floods.md).

**Cost.** One address has at most about 300 small bundles open, not 400.

**Tests.** `TestOneCallersBundlesOnManyRoutesHoldUpNoOthers` and `TestACallerThatHangsUpOnItsStuckBundlesHoldsUpNoOthers`.
