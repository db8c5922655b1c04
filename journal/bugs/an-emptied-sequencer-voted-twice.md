# A sequencer that lost its disk voted twice

**Found by** a test of ordering: 4 of 600 random schedules.

**How it showed.** A sequencer was wiped while too few signed, so it could not wait for a block with its nonce. It asked all peers for its votes, and then signed. Its last votes had reached none of them,
so it voted for a second block in a view, or to nullify a view that it had voted to finalize. Beside two liars, who may have kept the first vote, that can split the log.

**Cause.** "No peer has seen a vote" was taken for "there is none". Votes that are cast ahead had made that false more often.

| option | judgement |
|---|---|
| Never sign without the nonce | Three empty disks would need a recovery, and a damaged journal would end a network of one |
| Fall back only if more disks are empty than may be absent | Two liars say that theirs are, and the hole is as before |
| Abstain in the views that may have votes | [Tried earlier](../regions.md). The others need this node to end those views, and each took a timeout |
| Vote only to nullify there | It may have voted to finalize. Two slow honest members and two liars complete that, while the rest nullify |
| **The same, but last of all** | Chosen |

**Fix** (`consensus/forgotten.go`). Once all peers have answered, the node knows a view past which no earlier life can have voted: theirs, and twice the depth of votes ahead, and one. Up to there it casts only votes to nullify,
each once every peer has cast one or says that it has forgotten the view too. No honest member with a disk will then finalize it, so a forgotten vote can get no quorum.
Both steps hold while liars and empty disks together are fewer than a quorum. No rule can do better, since so many can have made a slot final that no honest disk knows of.

- Such a node says in its questions how far it has forgotten. If too few are left for a quorum, the others nullify at once, so the 21 views take no timeout.
  A first form put that in its answers. The others ask only when they are stuck, which they never were for long, and so each view took a timeout.
- Its nonce stays in play. If the others are a quorum by themselves, it joins by that as usual.
- Its journal counts as trusted, and the node as ready, only once a later view is final. Otherwise a restart would free it to vote in the forgotten views.
- If one of them has a hand-over, the first views of the next epoch count as forgotten too.

**Cost.** With three or more empty disks the log goes on after 21 more views, and all sequencers must stay up for those. A lost disk no longer makes up for a peer that answers and then does not vote. Programs of 0.6.0 wait a timeout in each of those views.
A test on real processes measured both: one hung disk beside two empty ones stopped the log until it thawed, and three empty disks beside four of 0.6.0 took 2 to 27 s. The waiting nodes said nothing then, and now name the seat.
They cannot do without it: with the two lost votes and two liars, its vote would finalize the view.

**What no rule can mend.** A disk that is old, and lacks only votes that no peer has seen, is byte for byte that of a blackout a moment earlier. After that the log must go on with two sequencers dead for good,
so the node cannot wait for all peers. If every restart kept out of 21 views, nobody would be left to vouch that they can be nullified. Such a disk still counts as a liar.

**Tests.** `TestASequencerThatLostItsDiskDoesNotNullifyAViewThatItsLostVoteMayFinalize` and the others in `internal/sequencer/forgotten_test.go`, of which the one with an old disk is expected to fail. The four schedules are kept.
The simulator no longer excuses an emptied sequencer, but for a lost vote that can get no quorum.
