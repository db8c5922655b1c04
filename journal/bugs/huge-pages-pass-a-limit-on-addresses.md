# No node started under `ulimit -v 2000000`

**Found by** starting each role under falling limits on its address space.

**How it showed.** At 2 GB and below, each ended at once with "cannot allocate 536870912-byte block".

**Cause.** To ask for [huge pages](../huge-pages.md), a node allocates 512 MiB that it never touches. That takes no memory, but the limit counts addresses.

**Fix.** A node with any such limit leaves its heap in small pages. Go gives no addresses back, so even an allocation that fitted would take room from
the state's own mappings and from threads. Idle nodes then started at 1.7 GB. At 1.5 GB, which is about what Go reserves by itself, two of three did.

**Test.** `TestHugePagesTakeNoneOfALimitedAddressSpace`.
