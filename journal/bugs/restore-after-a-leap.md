# A restore took a sequencer's archive for one log in order

**Problem.** `restore` copied a seat's files up to the first missing number, and the next start entered the first copy of each page. That was right while pages followed each other
through the files. Repairs, leaps and inherited segments all break that order.

| the archive | what happened | seen |
|---|---|---|
| has a second log with the same keys, which the seat had inherited | The node served that log. Three emptied peers backfilled from it, and stopped where the logs met | on real processes |
| has lost a file, whose pages the node had repaired and archived again | 2 of 19 files were restored, and the plan kept 384 of 3,726 slots | on real processes |
| has the pages that a backup's gap lacks | They were copied, and never used | simulated |
| ends during a backfill | The node had no gap, so only its scrub would find that it lacked slots | simulated |

| option | judgement |
|---|---|
| The last copy of a page wins | It keeps the end of a second log that is longer |
| Make a gap of all, and let the backfill verify it | No page of a gap is served, so two nodes that lack different pages would wait for each other |
| Write the right pages into new segments | Their numbers collide with the archive's, which spoils the next restore |
| **Compare the pages' hashes during the restore** | Chosen, and the only one built. It reads the copied files once more |

Without a fork every page counts, also past a hole, which another seat's archive may fill. With one, only the log that was written last counts, and it must be whole.

**The plan.** If the only surviving disk has a gap and the backups end before it, restored nodes leap too, and nobody has the slots between. `recover` said that it kept all. It now says
what is missing. Such a network orders, but its sequencers get ready only once their operators [give those slots up](../lost-slots.md).
