# Arguments within the limits ran executors out of memory

**Found by** a test of execution, and one of applications. 400 calls of `{"send":[{},{},…]}`, 250 KiB each and from keys without
funds, ended all three executors of `payments`. They met the same calls again at each restart.

**Cause.** Every call of the inbox's window was decoded ahead and kept, and every bound counted encoded bytes. Three bytes of JSON
become a whole struct, so the ratio had no bound. A deciding leg also kept its decoded call while it waited.

**Fix.** The decoder counts the memory that it makes, and stops at a limit.

- Under any rules, a call is decoded ahead only if it takes at most four times its bytes and 512 more. Others are decoded one at a time,
  when they run. So old slots replay within the bound too.
- A call that waits keeps no decoded form of long arguments.
- Under version 3, decoded arguments may take 16 MiB, and what passes the fourfold is [charged as fuel](unmetered-runs.md).

The count goes by fixed sizes for each kind of type, since it can decide an outcome, and a toolchain's sizes must not.

**What lost.** Decoding only short arguments ahead: 1 KiB of `{},` is still 170 KiB of a struct with 16 accounts. Estimating from the
type's largest element, which would put ordinary calls on the chain's one thread.

**Cost.** Such calls are decoded on that thread. What a type's own `UnmarshalJSON` allocates is not counted. In the run above the live heap
peaks at 72 MiB, and at 41 MiB with items of 512 bytes. The process still grows to about 1 GiB, which is the collector's headroom, and
is kept within the memory that it has.

**Tests.** `TestOnlyArgumentsThatStaySmallAreDecodedAhead` and `TestArgumentsThatTakeMuchMemoryAreBoundedAndPaced` in `internal/executor/resolve`.
