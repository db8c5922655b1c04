# Dealing cards on a chain without secrets

**Problem.** In 0.1.0 a draw was a hash of the moves so far and the player's cut. A review worked out that the first player
could draw the top card in 99.3% of rounds, and that player also won ties.

The options were weighed by argument.

| option | why not |
|---|---|
| the slot's time, or the next move, as a seed | the leader chooses it, or the next player does |
| a dealer with a secret | a service that must run, and that can tell a friend |
| commit and reveal, where holding back forfeits the stake | a player with five turns holds one back when he has lost, and the winner gets 12 instead of 60 |
| a knockout tournament of pairs, without bonds | three rounds of commitments, each with a deadline |
| **commit and reveal with a bond** | chosen |

The bond of 240 is the least with which five turns that revealed each get the whole prize. So holding back never lowers
what another turn gets. Six different cards leave no ties.

A full round waits under a key of its own, so a silent player stalls no table. It waits for 24 hours, since an outage
must not cost an honest player the bond.

**The benchmark.** Moves that never reveal would grow the state for ever, and a separate reveal is not valid in every
order. So a move may also reveal, and the generator gives all players one secret. Every sixth move opens, deals and pays.

| for six moves, counted from the code | 0.1.0 | now |
|---|---|---|
| keys read; written or deleted | 6; 6 | 13; 8 |
| changes of counters | 26 | 38 |
| SHA-256 of the game | 6 | 18 |

**Rounds from 0.1.0** recorded only their leader, so the stakes go to that player at the table's next move.

**What failed.** The first deal took a card and removed it from the deck in one assignment, and Go ran the removal first.
The tests of fairness passed. The checker's model, written from the manual, found it in its first run.
