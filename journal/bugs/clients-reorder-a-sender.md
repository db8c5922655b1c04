# The clients reordered one sender's calls

**Found by** a test of the core and a test of the clients, each by itself.

**How it showed.** One goroutine sent dependent calls without waiting, all were told "committed", and the last to run was not the last sent. These are those tests' figures:

| trigger | result |
|---|---|
| none: a bundle and then a transaction, with three gateways | the bundle overwrote the transaction in 37 of 60 pairs |
| none: 4,000 calls at once from TypeScript, with two gateways | some 2,500 ran after a later one |
| executors paused for 1 s; for 3 s | 9 of 30; 47 of 70 |

**Cause.** Chains and gateways keep a sender's order, but the client took each request to its end alone. It chose a gateway by the request's chains, tried
another when that request was overdue, and retried a refusal after a random wait. The program saw none of it.

**Fix.** `client/line.go` keeps a signer's unsaved submissions on each chain in a line.

- A gateway gets none before the earlier ones. So a later one goes where they are, moves only after them, and waits while they are at two gateways or at none.
  Whichever gateway saves a submission first has then been given the earlier ones, and no copy needs withdrawing.
- One that was refused goes again once the later ones have been refused too. If a later one may be ordered, it ends with its refusal.
- Waiting behind a refusal takes from the budget of retries, and ends with `RetryFor`. After a refusal a line goes in bursts that double from four.

| rejected | why |
|---|---|
| send each only when the last is saved | exact, but one key could then send some 25 a second (reasoned), and a program that sends thousands would time out |
| a submission names the one before it, and the gateway refuses it if that was refused | exact, but it changes the stream's frames, and every stage of the gateway that can refuse late |
| route by signer alone | it mends only the first trigger, and gives up the routing by chain that keeps sections few |

**Wrong guesses.** At first those that waited in a line paid nothing, and all went at once when its head did. Two existing tests of floods showed
that: the gateway was offered 19,653 where 6,428 are allowed, and twice the budget waited. In both clients, one that had waited behind a refusal then got all its
time for retries again when it came to be first. A TypeScript test showed that now and then. Go's test is `TestWaitingBehindARefusalCountsTowardRetryFor`.

**Cost.** A retryable refusal reaches the program where it was once retried out of order: 6 of 1,000 calls with executors paused for 0.7 s. A bundle that one chain refuses is not
retried once its signer sends a call to its other chain. Go's `Submit` starts no line, so a program that only blocks is as before.

**What the first version let in,** as a test of it showed on processes, with that test's figures:

| case | cause | now |
|---|---|---|
| with one chain paused, 4,412 of a signer's 6,000 payments on a healthy chain failed | they waited behind her bundles with the paused chain, which were pursued for 90 s | such a bundle ends, and they go on |
| some 100 bundles committed after later payments | the gateway had held them until they were overdue. Once resent they might be ordered, so they were pursued past any refusal. We had listed that as needing a gateway's fault | such a bundle ends once a later call on its other chain is saved, with neither flag |
| with four gateways, of which one refused, 4,000 took 67 s and 960 expired | each chose the next gateway by its own route, and so waited until the one before was saved | it follows, unless that gateway has refused it for good |

**And the second.** It ended any submission that might be ordered, once it was refused and a later one was saved. But mostly the first gateway had saved both, and only the resend was refused. With
sequencers paused for 5 s, 3,517 of 6,000 payments that had committed were told a retryable refusal (that test's figure). Now only a refusal for another chain's sake ends one. It also sent a
refused one straight back to the gateway that still had the one before it, 205 times in a test.

**Left open.** So a submission that a gateway never answered is pursued. If a gateway refuses it, heard or not, and takes a later one, it is saved after that one. Only the second option above closes
that. `TestASubmissionThatIsRefusedAfterAFailoverKeepsItsPlace` and `TestASubmissionWhoseRefusalIsLostKeepsItsPlace` are expected to fail.

**TypeScript** has the same rules in `src/line.ts`, with two differences. Every call joins a line, since none blocks, so a program whose users share a key can now get such a refusal too. And after a
refusal only the first in line goes until one is saved, which costs a round trip and needs no bursts. A `transport` of the program's makes a call for each submission, and keeps no order. The 4,000 calls now run in order, in three
runs of three. TypeScript keeps overdue attempts open, so there a later one holds a refused one back only at a gateway that does not have both.

It also costs more there. Of 16,000 payments that one key submitted at once, 2,255 to 3,335 ended as `sender_overload`, where all had been retried and had committed; 12,000 pass (that
test's figures). Go refused some 1,160 of such a burst both before and after. [A bound on what a line has sent](a-burst-provokes-its-own-refusals.md) has mended both.

**Tests.** `client/line_test.go`, and `clients/typescript/test/line.test.ts`. The flood in `TestOneChainsRetriesLeaveAnothersBudgetAlone` is now another signer's, since the same signer's later
submissions wait behind it.
