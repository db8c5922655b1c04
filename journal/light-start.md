# A light client's start

**Problem.** A new client verified every amendment since the genesis, because a header commits to them as one hash chain. With 1,000 registered chains and 10,000
changes, each of which has a new key, that is 1.5 MB compressed. The goal is a start in under a second on 1 Mbit/s, however old the registry is.

| option | why not |
|---|---|
| Compress better | The 12,000 keys alone are 384 KB (computed) |
| Commit to the present state, and send all of it | The present keys and digests of 1,000 chains are 160 KB, which is 1.3 s (computed) |
| Ship the file `registry` with the program | That works today, but it ages too |
| Fetch a chain's entry when it is first used | `Build` and `Network.Chain` do not wait, so a program would see empty entries without having asked for that |
| Start from a part, and fetch the rest behind it | The rest fills the line that the first payment needs, on each page load |
| **The program names its chains, and gets an outline** | It is an option, and a client without it starts as slowly as before |

Only the last was built.

**An outline is made of amendments,** and not of a new description of the state. So both clients apply it with the code that they have, and later amendments apply on top.
The first design had only each chain's present entry. Reading the clients showed what else they take from history: a chain's first entry for a draft's decider, the slot that
registered each chain, the switches of the rules, and the losses and checkpoints for proofs from the log. All of these are in the outline, so no call has to fall back to the
whole registry. A property test compares an outline's answers with the whole registry's.

**The header has a hash of its own for outlines.** Folding it into the registry's digest would save 32 bytes a block, but every client would then have to compute it, also under
rules that it does not know. Nodes compute it only when a block has a change, from leaves that they keep.

| from the genesis file to a verified first payment, on 1 Mbit/s with a round trip of 40 ms | Go | TypeScript, in Node |
|---|---|---|
| no changes, one run | 0.16 s | 0.34 s |
| 1,000 chains and 10,000 changes, the whole registry | 12.8, 12.8, 12.7 s | 13.1, 13.0, 13.0 s |
| the same, with an outline of two chains, which has 6 KB | 0.21, 0.19, 0.20 s | 0.41, 0.37, 0.39 s |

That was a network of processes on a busy machine, behind a proxy that shaped the line.

**A test found two faults.** A change of storage seats crashed a client whose outline lacked the earlier ones: the property test had drawn no such change. And a client that was made from
another's outline had no keys for its further chains. Both are fixed.

**Left open.** A network has no outline once it has been recovered, or if a sequencer was replaced under earlier rules, or until its first change under version 4. An era's record
would have to become a landmark, with its consent. Each hand-over adds about 600 bytes (computed), since a client must follow the sequencers from the genesis on.
The names of the chains grow with their number.
