# A review of the protocol changes that were made side by side

Each change was read against the promises and the fault model, and against the others, by looking for a schedule that
breaks it. Three flaws were found. The rest of this is argument, not test.

## Voting ahead let two liars stop the log

Two liars withhold their votes, and one shows a valid block to four of the five others. The four vote for it, and for a
term's worth of descendants. None gets a fifth vote, so all those views are nullified, and the next fresh view can be
the liar's again. Penalties do not help, since a leader whose proposal is there already is not skipped. The random
storms never did this; `TestBaitedVotesAheadCannotStopTheLog` does, and saw no slot in 60 simulated seconds. It
concerns only sequencers that are further apart than a slot interval.

- Voting ahead only after a notarized view fails: the second liar supplies one that is never finalized.
- Voting ahead only after a finalization fails too: the log then moves, but by the liars' blocks alone.
- A pause for those who were fooled fails, since one victim at a time is enough and the liars can take them in turn.
- Chosen: nobody votes ahead while more than f+1 of the last n terms' views were nullified. All see those decisions, and
  one crash of f nodes stays within the allowance. The test then has a slot after 12 views. Liars can still hold a wide
  network to one slot a round trip.

## A replay under changed code could rewrite final outcomes

Replicas compare roots only with each other, and a transaction leaves no verdict in the log. So three replicas that
restarted under changed code agreed on another past, and signed it.

A report now carries 8 bytes of the resolution digest, which now also covers every write and the first state's root.
The state root itself would have made reports wait for the tree. That alone leaves a gap between running a slot and
reading its report, so after a start a slot is sealed only once its report has matched, or the log has been read to
its end. Results, reads, signed roots and checkpoints all wait for sealing, so one rule covers them, and the right
program finds a sound disk.

Not covered: calls that ran after the chain's last admitted report, and some 20,000 calls between two reports, at which
the sealer's backlog forces it on. A query that changes its meaning is not detected either.

## Anyone could stop a chain with a query that loops

Small rounds of queries ran among the events, and larger ones kept the state still until they ended. All now run in
Works, behind a lock through which a watchdog cuts one off from the state. Its goroutine cannot be ended, so queries of
that name are refused while it runs. Ending the process instead would have let any reader keep a chain restarting.
The cost is one Work for each small round; it was not measured.

## What held

- **Voting ahead, safety.** Call a block supported if n-2f honest nodes voted for it. A view has at most one, and a
  supported block's parent is supported, or notarized with the views between nullified.
- **With a lost disk.** The view that finalizes the nonce was undecided at the start, so an earlier life's votes past it
  are for blocks that cannot be notarized. How long a node abstains depends on the distance that it measures now, so
  it may sign a second such vote. That is harmless, but is no proof of lying.
- **Hand-overs and the read barrier.** A nonce cannot become final in an epoch that an earlier life had left. A round of
  the barrier counts only within the epoch of the newest slot, and a filler's view is past that of the hand-over.
- **MACs.** A pair's secret has no direction, but no role checks a kind of digest that it also makes. Leaders and
  gateways check signatures, and a slice that is handed to a client or teaches the registry is checked by them too.
- **Shared checks.** A section's root fixes its length and its data shards, so its bytes under any coding.
- **Groups on a key.** Every prefix of every order is tried, and a failed `Take` fails its call, so a rerun cannot take
  a path that the trial did not.
- **Inferred aborts.** A commit needs every chain's yes, in slices that the inquest reads without a gap.
