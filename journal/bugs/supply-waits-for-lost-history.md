# Supply waited for ever for history that no executor had

**Found by** a test of giving up batches.

**How it showed.** After a give-up, all of a chain's executors were emptied. `supply` and `watch --from-slot 1` then printed nothing, whatever `--timeout` said.

**Cause.** The executors' history has a gap that no replay can fill. Gateways call that unavailable, and a follower outlasts any outage.

**Fix.** `supply` bounds each wait for a span by `--timeout`, and names the chain and the slot. It shares that with the search for changed keys, which had a timer of its own.
`watch` is meant to outlast outages, so it says once what it waits for. In Go, `Census.Patience` is that bound.

**Cost.** An outage longer than `--timeout` ends a count. With such a gap, only a census from after it can count the chain.

**Test.** The step "assets" of `TestCommandsOnALocalNetwork` in `internal/tools/cli`, and `TestOnlyLongWaitsForTheStreamAreNoticed` in `internal/process/stall`.
