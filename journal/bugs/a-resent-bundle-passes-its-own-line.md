# A resent bundle that gave way on one chain overtook its signer's calls on another

**Found by** a record of real clients under faults. Two of a chain's three executors were emptied, and two gateways were killed, while a TypeScript
client had a burst of 800 open. 304 of its transactions aborted as `overtaken`. In runs with only the gateways' faults, none of 180,000 submissions did.
The cause below came from reading, and then showed in tests of both clients. It is not known to be that run's.

**Cause.** A bundle that waits because of one chain gives way to its signer's later call on another. If it may be ordered already, it is owed its outcome, so it goes on
being sent. It left all its lines for that, also the lagging chain's. Once that chain was back, the bundle's own retry could come before the earlier calls that waited there.
The bundle aborted, as it had to, but its position made them abort too. No answer was wrong.

**The first fix** had such a bundle leave only the line in which it stood in the way. Runs of 190,000 submissions still had 204 to 673 aborts.

## The main cause was in the gateway

`scripts/recovery/run faults-overtake` shows it on processes: 421 of 76,000 transactions were overtaken in a run of 42 s. It takes a chain that comes back while a gateway is paused. With faults that
did not overlap so, there was none. The TypeScript client had none either, since it sends only the first of a line after a refusal.

The gateway sent a submission back only if one that it follows *had been* refused. That left these ways to pass it.

| way | |
|---|---|
| The refusal was still to come | A call for a stopped chain is first looked for in the log. A gateway that wakes sees the chain stop and go on within a moment, and took later calls during that search. This was the run's cause, by reading; it was not traced |
| A copy had joined it | It was then never sent back, and the copy got its old place in the queue |
| The refusal was forgotten, or was one for good | A flood made the gateway forget, and another gateway may take what one has refused |
| It was parked | Nothing looked again |

**Fix.** The rule is now positive: a submission enters a batch only if all that it follows are saved, or ahead of it. A doubt costs a resend. That holds for every copy at every gateway, so
it needs no signed byte, and no care from a client that leaves copies behind. In the clients, a bundle that has given way waits until all earlier calls of its lines are saved.

| rejected | why |
|---|---|
| Have the submission wait for the search | its bytes would count in no window |
| Send it back at once | its client would resend it at once, for as long as the search takes. So it drops its bytes at once, and is sent back afterwards |
| Remember only each stream's highest lost tag | far from the gateway, each doubt would cause the next |

**What still aborts.** A bundle that waits for a stopped chain gives way to its signer's calls on other chains. If a failed gateway may have ordered it, only its outcome can settle it, and that is `overtaken`.
In these runs that was 2% of bundles, beside 40% that ended with `chain_lagging`. A call can also pass an earlier one if the only call between them has expired.

After the fix, four runs with 600,000 transactions had none overtaken. In two of them the sequencers and storage paused too.

## A silent search

Such bundles also aborted when no gateway had failed, if two chains paused at about the same time, as those of shared executors do. The search for a bundle asks each of its chains that is not yet known
to have stopped, and waited for that one without a word. After 400 ms the client tried a second gateway, so the bundle might have been ordered, and only `overtaken` could settle it.
A gateway now says `waiting` during a search, as it does for a queue.

| overtaken, while two to five of six shared executors pause for up to 2 s at a time | before | after |
|---|---|---|
| 40 s, about 24,000 submissions | 11 | 0 |
| 70 s, about 40,000 | 31 | 0 |

The slowest answers were 2.4 and 4.1 s before, and 5.1 and 4.3 s after. More ended with `chain_lagging`: 9.5 and 6.5% before, and 11.8 and 7.9% after. The load was random, so two runs cannot tell whether that is a cost.

## The benchmark's own aborts

A fleet had 3,016 after a power cut, and 956 while a chain was shed. We traced a small network through both faults, twice, after the fix. Of 173 overtaken submissions, 172 were the benchmark's resends through a chosen
gateway, and one was a bundle. The benchmark signs its positions ahead, and resends a share of all submissions, also those that were refused. Those come after their signers' later calls, and must abort.
The fleet's runs were not traced.
