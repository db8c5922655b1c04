# Two faults of the port's cap that stay

These are arguments, and nothing was built for them. Each has a test in `evm/port` that is expected to fail.

## One user uses up the cap

A user who deposits the cap and withdraws it again empties both of the contract's allowances, for the price of gas.

| option | why it lost |
|---|---|
| a share for each address | addresses are free |
| cap the net flow, so that a deposit refills the way out and a payment the way in | this ends the attack. But a false statement could then take the day's deposits besides the cap, which doubles what a missed veto costs |
| refill only the way in | withdrawals would still wait |
| a fee | it is a new product, and only sets the attack's price |

The contract cannot be upgraded, so none of them would reach a port that exists.

## Nobody can veto a false raise

The port learns everything from its wardens, and thieves with a threshold of keys can also replace them.

| option | why it lost |
|---|---|
| a veto by the present wardens | the thieves first name others |
| by those of the last week | the thieves wait for a week |
| by any that there have been | keys that were retired for a theft could stop every true raise |
| one that ends all raises for good, by those of the last week | it works, but three stolen keys, or three wardens on a wrong node, could freeze a sound port's cap |

With any of them the thieves still mint the cap each day, so the operators must stop the port in any case. That also stops the raise.
