# A bundle that committed got no answer while one of its chains was down

**Found by** a test of the known gaps. The manual listed it as a limit.

**How it showed.** The receiving chain said yes and went down. The sending chain said yes, the money left the sender's
balance, and `Submit` ended in `timeout` after 40 s. A chain that said yes in the log and denied it to gateways did the same.

**Cause.** A commit needed each chain's own signed outcome. The gateway read the log, saw every yes, and gave up.

**Fix.** The log's proof stands in for a chain, beside at least one chain's signed commit. An honest chain says yes only for
the place that it gave the id, and commits in the slot that brings the last yes. So the proof needs no section, and only the
slices from the place to its deadline. The log's slot must be the signed one, so a chain that lies cannot move the commit.
The messages are unchanged: a commit may have `log_proofs`. Both clients keep one leg for each chain, so that a program
which indexes them stays right, and mark the silent one `FromLog`. `Lookup` turns to the same proof for a named chain that is down.

**Rejected.** Answering as soon as the last yes is in the log: a chain that is only slow would often lose its result.
The log's word alone: a last update with no outcome would not say whether it is a commit, and no chain could give the time.

**A slip.** We first tried any signed commit before any proof of an abort. A lying chain could then put an abort off for ever, by
signing commits at ever newer places. The earliest proof is tried first (`TestAChainCannotPutAnAbortOffBySigningCommits`).
That was [not enough](false-places-put-an-ending-off.md).

**Cost.** The answer comes one second after the deadline, about 4.3 s after the place with the defaults. The silent leg has no
result or events, and so has a live chain that is that far behind. The benchmark's record needs each chain's own word, so it
notes such an attempt as `committed_by_log` and looks it up later. While all its chains are down a commit still has no answer.

**A test that was wrong.** `TestSafetyAThirdPartyChainCannotDenyAPaymentOnHonestChains` required that the sender hear nothing.
It requires a verified commit instead.

**Tests.** `TestACommitIsToldWhileOneOfItsChainsStaysDown`, `TestTheLogBearsOutNoFalseCommit`, "a commit beside a silent
chain" in `TestOnARealNetwork`, and two in `endings.test.ts`.
