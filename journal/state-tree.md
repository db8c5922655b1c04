# The state and its tree

**Problem.** A chain has up to millions of keys, needs a root after every slot, and shares ten cores with 142 other
processes. Go maps and pointer trees of that size would make every garbage collection scan gigabytes.

**Choice.** Two structures, both in pointer-free pages. Calls use a hash table. A path-compressed binary trie holds
only hashes, takes each slot's changes in one pass, and runs beside the next slot's calls. Paths are 160 bits, so that a
leaf is one block of SHA-256. Exact-slot reads search the undo lists of later slots, so no tree is ever versioned.

**Figures** (`go test -bench . ./internal/executor/state`, AMD EPYC, other work running; 1 million keys of 34 + 8 bytes):

| | |
|---|---|
| load and first root | 1.6 s; 194 bytes allocated a key, garbage included |
| a write with its root, in slots of 100, one key after another | 8.0 µs |
| the same, walking 32 keys down the tree together first | 5.2 µs |

**Wrong guess.** The estimate was 3 µs a write, nearly all hashing. Waiting for memory cost as much as hashing, hence the
walk in groups. About half of what remains is SHA-256.

**Not tried.** Keeping both children's hashes in their parent saves a cache miss a level, for 32 more bytes a key. A wider
fan-out has fewer levels but hashes more for each lone write.

## Free space

A record's space served only its own size class, so a user who cycled through value sizes could fill the table's 32 GB of
addresses with a state far below its limit, and every replica would panic.

| option | why not (reasoned; only the choice was built) |
|---|---|
| give each page one class, and free empty pages | one record in each page pins them all |
| count free space toward the limit on state | it differs after a restart, so replicas would disagree |
| copy the table at once | a pause of seconds, and twice the memory |
| **sweep the pages, oldest first, eight bytes for each one written** | chosen |

Records move only to the newest page, so a checkpoint's walk cannot miss one. In the first draft it could fail to end,
since each sweep put the whole table ahead of it again. A walk now also goes as far as the pages have grown. Records of over
64 KiB have memory of their own, which is freed at once. With 16 MiB of values through 40 sizes, the table stays under
twice its state and 4 MiB.

## What is left to gain at peak

Profiles of all 120 executors, at a third of the peak's rate on eight cores, gave these shares of their processor time.

| part | share | why it stays |
|---|---|---|
| the tree | 7.7% | Two fifths are SHA-256's own rounds, and a fifth is waiting for memory. A fork takes three blocks, of which one is padding. Only another root would change that |
| the table's reads and writes | 1.8% | |
| checkpoints, with history | 2.2% | Over a third is creating and syncing files. Saving quiet chains a quarter as often would gain an estimated 0.05 cores, and a restart would replay four times as much |

Nothing here would gain a tenth of a core, so nothing was changed.

For the busiest chain's wait, the commit "Give a large slot's root more processors" hashed leaves in parallel, and asked the governor for twelve. `one-exchange` at 20,000 a second
with slots of 48 ms, on eight cores, had medians of 64, 77 and 81 ms with it, and 63, 79 and 591 without, in turn. The p99s were noise. That shows no gain, so it was taken out.
It was not tried on a machine with cores to spare.
