# The checker failed sound runs

**Found by** a test of upgrades under load, in two runs of `checker/check --upgrade-from`.

**How it showed.** After a blackout, `aborts_have_their_cause` failed on bundles that aborted as `conflict` 13 to 15 slots after
their place. In a rolling upgrade, `errors_are_as_documented` failed on `abort_inferred`.

**Cause.** The product was right both times. [Concepts](../../docs/reference/execution.md#waiting) gives two conflicts that need no wait: a leg
whose report missed the log, and a deciding leg that needs a further key. The checker wanted the patience before each.
And `abort_inferred` is in the manual of release 0.1.0, whose gateways answer until the upgrade reaches them.

**Fix.** The record keeps a conflict's detail. An early conflict passes only for a bundle and with one of those two reasons, and with
the second only if the culprit decides. `abort_inferred` passes only in a call that began before the upgrade ended.

The same review found a rule too loose: an exchange could say `migrating` at any slot of a run with an upgrade. It may do so only from the switch of
the rules, and not after it has answered a query more than a deadline past that.

**Rejected.** Allowing every early conflict of a bundle, which would hide a wait that ends too soon.

**Cost.** The checker knows the first words of two details. An older record has none, so its early conflicts still fail.

**Tests.** Three in `checker/test/checks.test.ts`, each with cases that must pass and cases that must fail.
