# Two busy chains in one bundle

**Problem.** Only one leg decides, so the other busy chain holds its hot key for a round. On 0.1.0 an outside author's
swap-then-supply stopped at 130 a second, and with 64 in flight 54% aborted as `busy` (not measured here). The goal was 1,000
a second through one pool and one lending market, with no abort for lack of room.

**The bound.** One chain has the last word, so the other's yes must hold whatever becomes of its earlier bundles. A round with a
deciding leg is two slots, 32 ms. A key that each leg writes therefore serves 31 legs a second, or 375 in groups of 12. More
needs legs whose effects commute.

## Designs

Each ran for 4 s on `harborline up`, on 18 cores, with bundles of four legs from 200 signers. All are in the commit "Try
pricing a swap on the worst case of the open ones".

| design | 64 in flight: commits a second; aborted | 256 in flight |
|---|---|---|
| plain amounts; the market writes one key, in groups | 368; 51% | 369; 91% |
| an open amount; the market decides, and the pool holds its key alone | 31; 96% | 31; 99% |
| an open amount; the pool decides, and the market only counts (**kept**) | 1,061; none | 3,141; none |
| ranged reads: the market decides, and the pool prices on the worst case of its open swaps | 1,107; none | 3,274; none |

The first two rows are at the bound, so the shorter round has given all that it can. In the last two the number in flight
sets the rate: a bundle takes 60 to 80 ms.

**A wrong guess** was that open amounts would lift the rate by themselves. A setter joins no group, so with two hot keys they
lower it twelvefold. What lifts it is `Scale`: a market can turn an unknown amount into shares at a posted price, which legs
only read and a transaction updates. The price of a share then lags its fees until the next update.

**Ranged reads** let a leg see the least and the most that a counter can come to, without waiting for its holders. Both chains
can then keep their logic, and it is as fast. But a leg is prepared before its payer has run. In the test kit, a swap from a key
without funds cut another's proceeds from 995 to 249, and that one committed. No serial run of the committed calls gives such
a result, which breaks a promise. It was removed.

**Not built.** A yes that depends on an earlier bundle can be checked only by chains that saw that bundle, and one failure would
abort all that follow. Running the hot part of a leg after its commit would let that part fail alone.

## Waiting before it is saved

A chain cannot refuse what is saved, and a longer wait there [prolongs other holds](waiting.md). So the gateway paces the bundles
that may hold a contended chain's key, which it can tell from the header and the registry. It lets more go while they commit
promptly, and fewer while they are late. The others wait for up to a second, and are then refused. The pace is
[each caller's own](review.md#one-pace-for-all-callers-let-a-hot-key-slow-its-neighbours). The table is from a single caller.

| | 64 in flight: commits a second; aborted | 256 in flight |
|---|---|---|
| groups, with 24 legs waiting for a key | 365; 46% | 371; 66% |
| groups, with 96 (kept) | 366; none | 370; none |
| the pool holds its key alone | 31; none, and 15 of 189 refused | 31; none, and 247 of 466 refused |

The first try failed because a queue of 24 is full before any leg in it is late. The existing windows were no use: they open at
12,000 legs, and a quick abort looks to them like work that is done promptly.

`cross-trades.toml` at 12,000 a second, on 18 shared cores, had no refusal and no abort but the planned ones.

**Left.** A gateway cannot tell a bundle's keys, so one overfull key among a caller's many free ones can still abort
bundles. So can a hot key on a chain that is not registered as contended.
