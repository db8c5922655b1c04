# One kind of money on every chain

**Problem.** A user who minted `usd@2` could do nothing with it. The exchange refused it as `wrong_payment`, and an EVM chain as `message_mismatch`. The banks' own unit worked everywhere, but nobody can mint it,
and any trusted chain's genesis can make more of it. So real money could not be traded.

**Decision.** A bank's genesis may name an asset as its unit. An EVM chain has an ERC-20 for each asset, and its coin may be one. The options below were weighed by argument, and only the chosen ones were built.

## A bank's unit

| option | result |
|---|---|
| An asset in each order, position and pot | Every stored format of the exchange and the tables changes, and margin in several currencies needs rates between them |
| The applications call `Asset.Move` where they have a unit | Each of their 15 uses of a balance gets a second form, and authors' programs get nothing |
| **`Balances` holds the asset** | Chosen. No call of an application changed. Only the exchange's genesis did, since it has no money to quote with |

Looking the unit up in each payment would add a read to the main path of every chain. But such a chain trusts nobody, so all its payments take the path for untrusted chains, and only that path looks.
A payment between trusted chains and a plain transfer read the keys that they read before. The bank's `reserve` already counts what has come and gone, so it is also the chain's count of the asset.

A freeze would need that read in each transfer, and would still miss what is in positions and pots. So such a chain refuses a freeze, which is better than one that seems to hold.

The first plan had new versions of the applications. None was needed: no older program accepted a genesis with `unit`, and old slots skip the read.

## The ERC-20

| option | result |
|---|---|
| A predeployed factory, like the bridge | It is part of the first state, so no existing chain would have it |
| A factory that users deploy with CREATE2 | Its address would follow from the compiler's output, and each client would carry its code |
| The machine writes balances itself, as for the coin | No `Transfer` log, so wallets and indexers would miss each deposit |
| **The system contract puts the token's code at a hash of the asset's name** | Chosen. The address tells the system contract which caller may move the asset |

The token shares its code with the bridge's wrapped token, whose bytes did not change. OpenZeppelin's ERC-20 keeps its supply in one slot, for which every deposit would wait.

## The audit

A chain whose unit is the asset is counted in full, with its orders, positions and pots. An EVM chain's holders appear only in its records, which the Go client cannot decode without go-ethereum.
So `supply` takes that chain's counter of what has come and gone, and says so. The tests compare that counter with the token's `totalSupply`. A coin's burnt fees stay in it.
