# What `--new-results` had taken back still verified

**Found by** a test of restores. Storage lost some batches, and a chain went on from an older checkpoint. Running and resumed followers kept 20 commits that
no longer had any effect, and got no error. A minute later, a new client verified one of them, as a lying gateway showed it.

**Cause.** Signatures and cursors name the era, but not the chain's redos, and the clients never looked at those.

**Fix.** A cursor names the newest slot that was known when it was made. If that is before the change, and the cursor lies past the checkpoint, clients and gateways
say `rolled_back` (`Network.RollbackOn`). For the slots that were run again, clients go by the chain's history, since a page names its newest slot and so is known to be from
after the change. They hold outcomes to it, and replace those of spans by it. They accept no reading of a chosen slot in that range.

**Rejected.** Counting redos in executors' statements would change bytes that installed clients verify.

**Cost.** Such slots are followed at 100 outcomes a request, and a lookup there needs a page of history more.

**Not covered.** Clients of 0.4.0 still verify the old outcomes. As with a replaced key, a gateway can hide the change for a minute. A plain slot number does not say when it was reached.

**Tests.** `client/takeback_test.go` and `takeback.test.ts`.
