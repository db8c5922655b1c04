# A refused registration harmed the chains of a shared executor

**Found by** an independent test of shared executors, on real processes.

**How it showed.**

| what the operator did | what followed |
|---|---|
| `chain register NAME --shared GROUP` with a name that was taken, and other genesis data | It was refused. But all three executors now had that data in place of the running chain's. After their next restart the chain never ran again, and no folder had its data |
| two registrations at once on a new group, of which one was refused | In 3 of 80 tries the other chain was registered with keys that the first had then deleted |

**Cause.** The command readies the folders before it asks the registry. An executor of one chain gets a new folder each time, so that had
been harmless. A group's folders are also other chains'.

**Fix.** A registered chain's data is written only if it has the registry's digest. Any other chain's never replaces different data, since the command's
registry may be old, or a signed change may be waiting. A lock on the network's folder lasts from making a group to the registry's answer.

| rejected | why |
|---|---|
| write the data once the change is admitted | with `--out` or `--into` the command never learns that |
| put the old data back after a refusal | a crash or a timeout would skip that |
| remove a new folder only if it has no other chain | another command may have read its key, and not yet added its chain |

**Tests.** `TestASharedExecutorKeepsAChainsGenesisData`, `TestARefusedChainLeavesTheKeysThatAnotherHasRegistered`. On processes, 80 of 80 tries
then kept their keys.
