# EVM chains

Nearly every user of a shared sequencer runs an EVM chain. A prototype showed that go-ethereum's EVM runs on our state unforked. Figures
that are marked as the prototype's were taken on three busy cores, and not again.

## An application with gas calls

| option | result |
|---|---|
| A second implementation of `app.Machine` | It would have repeated messages, open amounts, dry runs, descriptions and the chain's program |
| An `Application` whose calls gas meters | Chosen. `app/gas.go` is all that it adds |

## Gas

Fuel ignores computing. In the prototype, twenty loops a second of 16 million gas got 82 of 120 plain transfers refused. One rate of fuel
for gas cured that, but made ordinary swaps heavy. Fuel also refused a valid transaction that looked at 180 large contracts. So gas has a budget of its own.

A run is large by its own gas, and not by the sum of an item's runs, as with fuel. A swap that waits four times would otherwise
draw on the small share that is meant for loops. A run that a hold unwinds counts with its limit, since go-ethereum tells no gas after a panic.

## Blocks

| option | result |
|---|---|
| A block for each slot number | Up to 5.4 million a day. In the prototype Ponder indexed 9 a second |
| A block for each 250 ms of the clock | No state, but a receipt on a quiet chain would wait for the interval and then for an idle slot |
| A timer in the chain closes a block | An empty slice has no time, and a timer counts slots, which are 16 to 250 ms apart |
| The first slot with an outcome after the interval; servers send a tick | Chosen. `wire.EVMBlocks` is the rule, for the chain and for its followers |

A block also ends with its second. Without that, transactions of one block saw two timestamps. The count is in the chain's state, so dry runs see it.

## Tips

In the prototype, tips to a coinbase cut bundles from 433 to 74 a second. A counter of tips can be overflowed by one rich sender, after which every
transaction fails. So no tip is charged, and the counter has gas. A coinbase remains an option, and Ethereum's state tests use it.

## Proceeds that come home

The home leg says yes before the swap has run.

| option | result |
|---|---|
| Credit a counter, and claim in a later transaction | A second signature, and a second wait |
| The chain makes a transaction of its own at the commit | It needs outcomes that nobody submitted, in history, lookups and the checkers |
| Try the payout at both bounds, hold what it uses, and confine the real run to that | Chosen. It needs nothing new in `resolve`. The payout runs six times in all |

A contract's counter is 16 of the chain's, with 16 bits of each amount in each. With 32 bits, a limb would overflow after 12 days at 2,000 a second.

A query's arguments grew from 4 to 16 KiB. A leg that accepts, swaps and sends back nearly filled the dry run's 4.

## Speed

One executor's loop takes 19 µs for a transfer and 97 µs for a swap (`BenchmarkSlots`, on a busy machine). The first runs of the whole network, of 8 s on 32 quiet cores:

| workload | result |
|---|---|
| `evm-receipts`, 5,000 a second | p99 50 ms |
| `evm-swaps`, 7,000 | p99 811 ms |
| `evm-transfers`, 20,000 | p99 16 s |
| `evm-bundles` | 88.4% committed. With `user_skew = 0.7`, 99.6%. With 0, all, with a p99 of 1,154 ms |

Profiles on a busy machine gave these causes. What each change gains by itself was not measured.

| cause | change |
|---|---|
| Thousands of calls computed at once in the server, and starved the follower that they all waited for | `crew` runs them on half of the processors |
| The follower waited for the pool's one lock, and signed what a block set free | A lock for each sender, and the follower does neither |
| A hot sender sent all of its queue again after each refusal | A window for each sender, and pauses that double |
| Executors recovered signatures in pieces that were sized for cheap calls | Smaller pieces for EVM chains |
| Wallets' signatures were checked in pure Go, and once for each leg | libsecp256k1 where cgo is on, and once for each bundle |

The hottest of 50,000 users signs about 4% of the bundles. Each holds that user's balance for two slots or more, so they queue, and abort at their deadline.

Arbitrage between two pools, paced by the gateways, had a p99 of 84 ms at 100 a second on a busy machine. At 200 and 500 a second bundles waited, and none aborted.
That needs one chain to decide always. With three legs and mixed deciders, 1.6% aborted at 300 a second and 18% at 600.

Most of those aborts came from the budget of gas. A key had 48 tickets, and each waiting leg is charged its whole limit in every round. Of 4,000 such bundles at 400 a second, 631 and 1,087 aborted,
and with 16 tickets 34. Arbitrage with two legs took as long with either number, and none of 4,000 aborted. To charge only the gas used was not tried: a run that is unwound does not tell it.

## An attempt to make or lose tokens

An independent test found no way to do either. It ran three EVM chains as real processes, through JSON-RPC. All their coin came from `payments`, at a `weiPerUnit` that is not round.
One had a `coinbase`, and a base fee that no purse can pay. After each stage a transaction read all balances on the executors, and these held to the wei:

- Each token's balances add up to its supply, and the server shows the same balances.
- What is locked equals the wrapped supply, plus what is `owed` on both sides.
- Each chain's coin equals its deposits less its withdrawals, and `payments` has the rest.

A build whose purse forgot the gas that it had paid failed this check at once.

| tried | result |
|---|---|
| A contract that, after the signature, reverts or repeats an inner `send` or `sendCoin`, reverts an `accept`, or uses `STATICCALL` or `DELEGATECALL` | the bundle aborts |
| A forged message, one to the same chain, a second `accept` or deposit, and an open amount that has no name, is set twice or is set by its receiver | the dry run refuses it |
| A `then` that, between its bounds, uses other slots, reverts, loops, logs, pays or collects fees, followed by two `claim`s | the bundle commits, and the sums hold |
| Tokens with a fee of 3%, paused during `claim`, or calling `claim` again | the debt stays while it cannot be paid, and the second entry fails |
| Units from 1 to 2^256 - 1, and a `sendCoin` one wei short of two units | the sums hold |
| One signature, also with a high `s` and another `v`, twice through each of three servers | it pays once, and is refused for another bundle |
| Six rounds of 20 s of random bundles and transactions from two or eight signers, who drain their balances. In two rounds, two chains' `harborline-evm up` was killed | 6,299 bundles committed, and the sums held |

`evm-faults` also ran on 8 cores of a busy machine, with 90% swaps, mostly on one chain. The runs that ended had equal roots, and matched the serial run.

| submissions a second | the hot chain's calls in slots with guesses, on one executor | result |
|---|---|---|
| 2,500 | 769 | passed |
| 3,500 | 2,885 | passed, but fell up to 29,000 submissions behind |
| 6,000 | not known | overloaded, and stopped at a time limit before its check had ended |
| 2,000, built with `speculate.Always(3)` | 28,142, of which 16,878 were replayed | passed |

So on few cores an executor seldom guesses, and such a run says little about `speculate` unless guessing is forced. Two of the six random rounds forced it too.
Not tried: a chain that lies, a wrapped token that is wrapped again, and a chain at its limit of state.
