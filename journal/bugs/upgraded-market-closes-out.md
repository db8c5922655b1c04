# After the upgrade from 0.1.0, healthy new positions were closed out

**Found by** a test that followed up leads. A network of 0.1.0 that never had a trade was upgraded. Two new positions with stops at 900 and 1,100
were closed out at 1,050.

**Cause.** Positions from 0.1.0 have no stop, and no call can list them. So every old market was bounded to 5% of its old mark, whether or not any was left.

**Fix.** An application can declare migration steps that run once, in the first slot of version 3 of the rules, on a chain that began under
version 1. The exchange's visit each account that has positions. A healthy old position gets its stop. The others are counted for each
market, and the 5% bound holds only until those are liquidated or traded.

**What lost.**

- A second version of the exchange with that migration, which helps only owners who know to upgrade to it.
- A stop for unhealthy positions too. It could be nearer than the 5% that their counterparts were promised, or already passed.
- Starting at the chain's first batch after the switch. Until then `limits` would answer with a bound that no mark could meet.

**Cost.** At the switch such a chain migrates: calls wait or abort as `busy`, and queries get `migrating`. That takes one slot for each hundred or so
accounts with positions (estimated). A close-out that has happened stays.

**Tests.** `apps/exchange/legacy_test.go`, and `TestAQuietChainIsRepairedOnceAtTheSwitchToVersion3` in `internal/executor`.
