# A busy account outran the history that its follower proves spans with

**Found by** a test of gateways, on real processes. It came with [the fix for filtered watches](watch-leaves-outcomes-out.md), and was never released.

**How it showed.** With a round trip of 40 ms to the executors, the follower got about 225 large outcomes a second, however many the account had.

**Cause.** It read one page of history after another, and a page has at most 100 outcomes or 64 KiB.

**Fix.** In both clients, a follower whose pages have been full for 2 s, and have not gone twice as fast as the log, watches the whole chain and filters it itself. Those spans prove that nothing is left out.
It turns back once it gets the account's outcomes at under half of the rate that history gave. That one rule covers an account that has calmed down, and a line that cannot carry the chain.
A turn in vain doubles the time before the next, up to 64 s.

| option | why it lost, by reasoning |
|---|---|
| Several pages at once, from the positions that the watch names | It only moves the limit, to the caller's quota and a browser's six connections |
| Larger pages | Likewise, and all executors must cut a page at the same place |
| The whole chain after any full page | A quiet account's long past, or one burst, would cost the whole chain |
| A fixed rate at which to turn | What history gives depends on the round trip and on the outcomes' size |

**Cost.** The follower of a busy account downloads the whole chain. It falls behind by a few seconds before it turns, and again on each new gateway.
On a line that is too slow for both ways, the turns in vain cost time: in a simulated run, the worst delay was 65 s instead of 48.

**Tests.** `TestTheFollowerOfABusyAccountKeepsUp`, and TypeScript's `pace.test.ts`.
