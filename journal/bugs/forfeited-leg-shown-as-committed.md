# A forfeited leg was shown as committed

**Found by** a reading of the manual's caveats. After a forfeit, a lookup or a resend said that the bundle had committed on all its chains.

**Cause.** The log's proof stands in for a chain that gives no commit, and the log still has that chain's yes. Once clients held such slots to the chain's
history, they called the honest gateway's answer `unverified`.

**Fix.** If the chain's signed history lists that leg as forfeited, in a slot that a change of the registry had run again, both clients give the error `forfeited`.

**Rejected.** A commit with a marked leg: a payee who checks only for a commit would be misled. An abort: the payer would pay again.

**Cost.** One more error code. Clients of 0.4.0 still show a commit.

**Tests.** The case `forfeit-after-a-lost-vote` in `scripts/recovery`, and "a forfeited bundle" in `endings.test.ts`.
