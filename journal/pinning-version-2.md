# Version 2 was pinned before any fix

Nothing held version 2 of the rules. Tests that say `NewestRules` move on without a word, so a fix gated only by `Legacy`
would have changed the roots of 450da15 and passed them all. With that release's code unchanged we recorded:

| what | holds |
|---|---|
| a stopped network, `internal/testing/fixture/testdata/450da15.tar.zst` | the stored formats, the outcomes, and a replay by emptied executors |
| digests and snapshots in `internal/executor/resolve` | scheduling, limits and reasons |
| `TestReleasedRulesKeepTheirDigests` in `apps` | every result, event, write and fuel figure of random calls, also at full balances and with odd JSON |

The fixture has no archived segment of an executor's history. One moves only after 65,536 entries, which would make the
file several times larger.

All fixes share one version 3, so that users upgrade once. The links' version went up with it. Otherwise three or four
upgraded sequencers of seven would stop the log while every node said that it was ready.

## Version 3

It is held in the same way, by `TestThirdRulesKeepTheirDigests` in `internal/executor/resolve` and in `apps`, also across a switch from each earlier version. Tests of the rules found bugs until
minutes before we recorded those, so the digests hold what version 3 does, and not that it is right. No stopped network of it is stored yet, since the formats beside the rules may change until it is released.
