# The last check of version 4

The benchmark and the checker were written beside the code, and no run of either has all features at once. So a model that had written none of the code listed the promises,
built a harness and a checker on the public Go client and JSON-RPC, and held a record of real processes against each promise. The harness is not part of the project.

It found no loss and no wrong answer. It found two crashes, which are fixed, and two sentences of the manual that promised too much.

## The method

The network had 45 processes: 3 gateways, 7 sequencers, 12 storage nodes, 18 executors, 2 observers and 3 JSON-RPC servers. They shared three busy cores with the load, so all times here are those of a starved machine.

Of its eight chains, two ran the EVM, three were on shared executors, one had a sponsor, and two were contended. One began with its state on disk, and a shared one grew until it moved there.
Each call had a unique tag. Most wrote that tag to a register and returned the one before it, so a lost, repeated or misplaced call changes a later result. On Go chains they also moved counters.

The load was about 300 submissions and 75 reads a second, with Zipf-distributed signers and registers. About 30% were bundles of two to four legs. The signers were Ed25519 keys, wallets and passkeys.
Six accounts kept granting sessions, removing them and replacing their owners, while their old keys went on calling. Some calls were meant to fail, some had bad passes, and 4% were sent again by another client.

Nodes of every kind were killed, stopped, paused, cut off by packet filters, emptied and given old disks. Other faults took a layer's quorum, a whole chain, all of a chain's disks, or all processes at once.
Afterwards the checker read each chain's history from slot 1, ran it serially in a model, and compared every recorded answer with that.

## The promises and the counts

These are three runs of the frozen code, 634c1b67, with 173,702 submissions and 12,575 Ethereum transactions. One had archives, one had three new eras, and one ran ahead and lost slots in a restore.
They struck nodes with 344 kills, 15 stops, 102 pauses, 110 cuts, 42 emptied disks and 25 old ones. No case failed.

| promise | cases |
|---|---|
| What was called saved is in each of its chains' histories | 124,749 |
| Storage rebuilds it (as many as 20 s allowed, and then `harborline audit` passed) | 93,774 |
| A bundle commits on all its chains or on none | 41,165 |
| It does so in one slot | 31,745 |
| An id has at most one outcome on a chain | 204,562 |
| Results are those of a serial run | 132,738 |
| No counter is overdrawn | 119,194 |
| Executors, observers, outcomes and reads give one root for a slot | 811,769 |
| A bundle ends within 200 slots, and a transaction within 280 | 190,213 |
| An outcome that a client got, also for a copy or a lookup, is that of the history | 133,249 |
| What was `Refused` or `expired` never commits | 6,033 |
| A final read is the model's state, at one slot for all its chains | 49,568 |
| It is as new as every commit that any client had been told | 19,588 |
| A read is labelled provisional just when that was asked for | 31,527 |
| No call runs that reached the log after one sent later | 158,762 |
| A call aborts as `overtaken` only if it was | 272 |
| A signer's calls on one register run as they were sent | 40,562 |
| Only a key that is listed at that point commits for an account | 12,898 |
| A session keeps to its methods, its cap and its end | 2,225 |
| A leg with no valid pass is not stored | 862 |
| `Follow`, watches and `History` give each outcome once and in order | 204,556; 23,213; 7,449 |
| An observer's reads, outcomes and changes of state match the model | 6,069; 65,090; 20,051 |
| An Ethereum transaction runs once, in the order of nonces | 12,265 |
| A receipt is final | 9,996 |
| A block has one hash on all servers, for good | 85,795 |
| A server's logs and its state at a block match the history | 79,004; 6,708 |
| Submissions are served again once the faults have ended | 1,941 |

Answers about slots that the admins had agreed to lose were left out, as were the servers' answers from before that recovery. Nine runs of earlier commits, with 491,330 submissions, had no wrong answer either. Nor had a short run of the later d5e33c72.
To test the checker, 32 errors were planted in a record, one at a time, each for another rule. That rule noticed each.

The check leaves out lying nodes, wrong clocks, the loss of unsynced writes, messages and open amounts, the TypeScript client, and fairness between neighbours.

## A new era

Three of seven sequencers were destroyed under load. The recovery followed the manual alone, before any of its code was read, and worked at the first try. The first new submission committed 13 s after the
signing command began, and 1.4 s after it ended. On the frozen code, with the plan passed around in a file, it was 9 s from the last signature.

Eight more recoveries without loss took 9 to 24 s. In those the lost sequencers came back, nodes slept through the change or returned on disks of the old era, the command was killed, all nodes were killed before or after it,
a chain was down, or a fourth sequencer or five storage nodes were lost too. A restore that lost slots took 66 to 78 s, of which a minute is the wait that the manual states.

## What it found

- [A spare that had lost could panic the Go client](bugs/late-spare-panics-the-client.md). A later run with the race detector in the clients found no race.
- [An EVM server exited after a power cut](bugs/evm-server-exits-after-a-power-cut.md).
- On a contended chain, a transaction can pass its signer's waiting bundle, even if both write one key. The rules said so, but the list of promises did not. It happened 192 times in the three runs.
- The manual said that one sequencer's disk is enough to lose nothing. With six disks emptied while the seventh sequencer was paused, ordering rightly stood still, and `recover` said that slots would be lost.
- Where gateways and chains failed together, 34 bundles and 7 transactions aborted as `overtaken` by later calls of their own client. That is safe, but they must be signed anew. The transactions were one signer's, sent in the
  seconds after all nodes had been killed and started again. Their cause was not found, and no test shows it.

Two alarms were the harness's own. Some calls were overtaken by copies of later ones, which it had sent through another client. And executors that refused their folders were right to, since processes of an earlier run had written there.

## Why 2% of EVM bundles had aborted

An earlier fault run of the benchmark had 2% of its bundles abort as `conflict`. That run was starved, with a median of 606 ms for a bundle. The same traffic, at 400 submissions a second from 5,000 users, gave this in one run each:

| cores | faults | users | a bundle's median, in ms | `conflict` |
|---|---|---|---|---|
| 8 idle | none | uneven | 32 | 0 of 4,623 |
| 8 idle | those of that run | uneven | 33 | 15 of 5,032 |
| 3 busy | none | uneven | 388 | 45 of 4,623 |
| 3 busy | none | even | 456 | 5 of 4,623 |

So there are two causes, and the rules intend both. When slots are ten times as long, holds last ten times as long, and the queues behind the busiest signers and pools pass their limit.
And a bundle of three legs holds a pool on one chain while another of its chains is down, so bundles that need this pool abort, though they do not touch the dead chain.
The second is inferred from the times and chains of the aborts: 11 of the 15 came just after one chain's executors had all been emptied, and waited on another chain.
