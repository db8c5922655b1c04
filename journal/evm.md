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
