# The port

**Problem.** An earlier study tried Harborline as a new user would. Its first reason to choose another network was that no real money could come in. That study also designed the port, and measured a spike of its contract.

## Why wardens

A final header proves the order of slots, and has no state root. So a light client on Ethereum would still believe two of the port's three executors. The study measured the gas of five signatures: 47,359 for secp256k1, 70,238 for P-256,
201,690 for one BLS aggregate, and over 1.1 million for Ed25519. A warden's one secp256k1 key serves on both sides.

## Where this differs from the study

| the study | as built | why |
|---|---|---|
| Deposits, statements' fates and the governor's changes each reach the port in their own way | One list of entries, with one running hash and one call | A statement then also vouches for the wardens, tokens and receivers that the port believes in |
| Wardens agree on the running hash | They agree on each entry's content | The port's program needs no Keccak or ABI, whose library could then change its roots |
| A statement is of the state at a marked slot | It follows from the events up to one entry | Executors keep few past states. A watcher that was down at that slot could never have checked it, and a guardian must |
| A bit for each paid index | An amount for each paid leaf, which has no index | A recovery renumbers withdrawals, and a thief's tree would use up honest indexes. Paying in parts also keeps a lowered cap from stranding a large withdrawal |
| Its own timelock, tree and rate limit | OpenZeppelin's | |
| Commands of `harborline-evm` | A program of its own | No other program links it |

## Wrong guesses

- **That an observer runs every call.** One that starts late takes a snapshot and old history on the executors' word. Two lying executors could then have fooled each warden that restarted with an empty folder. `observe --only-log` takes neither.
- **That the bank's events say who pays.** `asset_send` names only the payee, and an outcome's signer may be a further key or an errand's courier. The port emits `flow` with the payer.
- **That the books could see who owns an account.** A change of keys has no event. So wardens read the wallets' keys after each signature, and called `review_exit` for those that had lost their accounts, which [missed some](bugs/replaced-key-stays-the-exit.md).
- **That a chain's owner can act only by an upgrade or a checkpoint,** which stop the observers. `_inherit` is a call like any other, and names the keys of any account that has never changed them. On real processes the owner's one key took a wallet's
  account and withdrew all of it. Five wardens signed, the guardian agreed, and the contract paid. The port now refuses that call after its first entry, takes only a warden's own key, and lets no key act for its issuer.
  Having the books refuse such a history would have let one mistaken `chain inherit` end the port. Refusing all inheritance would give a stolen first key its account back.
- **That withdrawals cost something.** Calls are free, and every statement and every watcher's memory has all withdrawals so far. By arithmetic, $100 in withdrawals of one unit is 100 million leaves, or a file of over 20 GB for each statement, for good.
  A withdrawal now needs a millionth of the cap, so a million leaves cost a day's cap or a million claims. Exits of dust are bounded only by the chain's limit on state.

## What the tests cover

On real processes with Anvil: a reorganization, two wardens on a node that shows false deposits, killed wardens and executors, a halt after which the leaves alone pay everybody and leave 0, stolen keys with and without the guardian, a `restate` with new wardens and a lower cap through the timelock, a recovery from a backup that loses a paid withdrawal, and a viem wallet
that trades on an exchange. Forge fuzzes that no leaf is paid twice and that the cap holds over any time.

The wallet's whole way also passed once on the development node of go-ethereum 1.17.10, in 135 s (`GETH` of `evm/tools/run`). CI leaves that out, since building the node takes six minutes of processor time.
Nothing has run on a public network, or with a full pool of transactions, so the raising of fees is tested only against a model of go-ethereum's pool.
