# A full state kept a trader from cancelling

**Found by** reading, after [the same fault in the card game](full-state-blocks-a-reveal.md), and staged in the tests of the exchange.

**How it showed.** An account had all its funds in resting orders. Its cancel grew the state by 56 bytes, so a full state refused it, while others could still trade with the order.

**Cause.** A cancel frees 56 bytes of a page. A balance of zero has no key, and the refund makes one of 112.

**Fix.** Under version 3 of the rules, an order that rests pads its page with 56 bytes for each order in it. So it is the order that a full state refuses.
A cancel or a trade keeps a page padded or not, as it was: padding an older page there would have a full state refuse calls that it took before.

| option | why it lost |
|---|---|
| a key of its own for each order's room | one more write for each order, cancel and fill |
| reserve room only if the balance is empty | it can be emptied later, and reading it would make orders wait for bundles |
| let a call that frees something pass the limit | any author could grow a state for ever that way |

**Cost.** Pages are twice as long: at most 18 MB more for an exchange, and twice the fuel to read or write one. In `BenchmarkPath/orders` an order allocated 2,960 bytes in place of 2,600.
Its time was within a busy machine's noise: 14.5 and 17.4 µs of CPU, against 14.7 and 16.2.
The padding also counts toward the 1 KiB from which a call is large (by reading). A page of nine orders passes that by itself, where a full one of 16 did not. So orders and
cancels use up `outcome_bytes` and `large_call_bytes` sooner.

**Left.** A page from before the switch has no room until an order next rests in it. Version 4 [mended that](full-state-blocks-a-payout.md).

**Tests.** `TestNoCancelGrowsTheState` and `TestAPageFromBeforeTheSwitchGetsItsRoomFromANewOrderAlone` in `apps/exchange`. Both fail without the fix.
