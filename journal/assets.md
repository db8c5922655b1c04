# Assets

A marketplace that was built from the manual could not take real money. The bank had one unit, which nobody could make, destroy or freeze. One bundle turned 50
points into 50 on `payments`. And the audit found 4,998,690 of 5,000,000, since it knew only the accounts of genesis.

Four things constrained the answer. Old slots replay to the same roots. A plain transfer must not get dearer. A payment between chains must stay a matter of
counters, or a contended chain refuses it. And programs that were written for the released bank must stay safe.

## Where the asset goes in a call

| option | result |
|---|---|
| A field `asset` in `Payment` and `Remittance` | This was the plan, and it is unsafe. An author's call that reads `Receive[0].Amount` would take any stranger's asset for cash. A table that stores a `Payment` would change its layout |
| **Calls of their own, and a message that starts differently** | Chosen. A plain transfer runs the code that it ran before. Several calls in a leg join `asset_receive` to an author's call |

The new calls and tables have prefixes, because programs already have a `mint` and an `escrow` of their own. `ReplayWithout` hides the calls, and the reservation of their
messages, from old slots.

## Between chains

| option | result |
|---|---|
| As the bank's own unit: between any chains that trust each other | Two legs for any payment. But each trusted chain could forge each asset, a later chain could never join, and each asset would need a counter with a base on each chain |
| **Only to and from the home, which counts what each chain has** | Chosen. It needs no trust, and the home knows where all of the supply is. A payment between two other chains has three legs, and false claims can delay returns |

Putting the issuer's key into the name would have saved `asset_create` and the orders that a home sends. It lost because each chain has its own list of an account's keys: a
stolen key that the issuer had replaced would still freeze and burn on any chain that was registered later.

## Freezing

A payment must look at the freeze, and a read is more than a contended chain grants. Moving the balance to a second counter needs no look, but does not stop what
arrives later. So a freeze fills a counter, and each payment adds 1 to that and takes it again. Frozen accounts can still be paid, or else a frozen bidder's refund would
stop an auction.

## Caps

One cap for all assets would let a session that may spend 500 points spend 500 of anything. So each asset has its own, and an unlisted one has none. An issuer's session
spends its cap on mints and burns too, which bounds what a stolen server key can make.

## Points

If `payments` merely stops trusting `points`, it still takes back what it has sent there, from any holder. If neither trusts the other, cash cannot buy points, which the
released manuals' first programs do. So `points` has the cash chains as `receive_only`. Only the path for untrusted chains reads that list.

## Finding the accounts

A list of holders in the state would be a key that every first payment writes, and a scan of the state visits all of its keys for each page. But no account gets any
of an asset without an event that names it. So the audit follows each chain's verified history, and a missed account shows as a shortfall. The sum on each chain is also a counter, which gives a
check that takes one read.

## Times

These are medians of 30 to 50 submissions, one at a time, from sending to a verified outcome. The network was that of `harborline up`, on three cores of a shared AMD EPYC. A
second run was within 0.7 ms of each.

| | Go | TypeScript |
|---|---|---|
| a plain transfer | 6.7 ms | 9.1 ms |
| a transfer of an asset | 6.5 ms | 9.4 ms |
| a mint with a reference | 6.6 ms | 9.3 ms |
| 64 such mints in one leg | 7.8 ms | 11.1 ms |
| a payment from the home to another chain | 10.8 ms | 14.2 ms |

Minting for 49,920 new accounts took 3.3 and 3.5 s. The audit took 80 ms with some 50 accounts, and 0.8 and 0.9 s with 51,892. It exists in Go and on the command line, and
TypeScript has only the check by counters. Its time follows the chains' whole histories, so it will be slow on a busy chain that is old. `--census` now keeps the accounts between runs.

A freeze needs its target's counter to itself, so I feared that a stream of the target's bundles would keep it out. Against 32 of those in flight at all times, six freezes of six
committed, in 15 to 38 ms.

The checker's model of assets has the same author as the code, so it is less independent than the rest. One round of its usual faults judged 2,093 commits and 414 readings of a supply.

In `BenchmarkPath/busy`, which has no assets, calls took 3.96 and 4.32 µs before, and 3.87 and 4.41 µs with assets and scheduled calls, in alternating runs.
