# A slot that deleted much of the state copied it twice

**Found by** reading execution: the suspicion that a slot which rewrites much of the state is outside an executor's bound on memory.

**How it showed.** A chain held 2,100 values of a megabyte, near its limit of 2 GiB, and had the 5,120 MiB that the manual asks for as `GOMEMLIMIT`.
One call deleted them all. The executor went from 2,772 to 5,112 MiB, kept that, and stood for 12 s.

**A wrong guess.** We had taken the suspicion as settled by [`outcome_bytes`](large-outcomes.md). That counts what a call writes, and a delete writes only a key.

**Cause.** `State.Apply` gathers the old values for views of earlier slots, and then copies them. Only after that did it drop an undo of over 64 MiB, and
the buffer in which it had gathered stayed for good.

**Fix.** It stops gathering once the undo is too long to be kept. The same call took 0.25 s, and 3,088 MiB at most. Each figure is of one run.

| rejected | why |
|---|---|
| count old values toward `outcome_bytes` | a change to the rules, which would slow the very calls that make room in a full state |

**Cost.** None: such a slot ended all older views before, too.

**Test.** `TestASlotThatDeletesMuchKeepsNoCopyOfIt`.
