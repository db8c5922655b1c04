# An EVM chain's server

The first server kept the chain in memory, and read all of it at each start. Unless they say otherwise, figures are from 32 cores with a load of about 90.

## The store

| option | result |
|---|---|
| go-ethereum's database and `BlockChain` | Not tried. They need the Patricia trie, which no executor builds |
| The newest state, with each block's earlier values beside it | Not tried. Each write would need a read and two entries |
| An entry for each key and block, with a cache of the newest | Chosen. An old block costs the same as a new one, and a rollback deletes just what a block wrote |
| An entry for each block | Not tried. One receipt would decode 5,000 transactions, an estimated 30 ms |
| An entry for each transaction | Chosen. An old receipt takes 2 ms through HTTP |
| Headers' blooms to find logs | Not tried. The 2,048 bits of a block with 5,000 transfers are all set |
| An entry for each address or topic and block, which lists transactions | Chosen. One log of a million takes 2 ms |

Pebble keeps no write-ahead log here, since the network has all that a crash loses. A block shows before it is written. `BenchmarkBusyBlocks` gives
these for 5,000 transactions on four cores: 15 ms to seal, 28 ms to write, and 33 ms to encode the receipts. Decoding a slot's outcomes in parallel cut their
intake from 46 ms to 18, and the first of those figures is from one run.

After a rollback the server builds everything but the disk afresh. To tell each cache, filter, subscription and pooled nonce would have been five mechanisms for
something that happens once in years. The first test on processes found that the server then ended, because it asked for the newest slot while the network
still stood. It now waits.

On a full disk the store first waited for room, as a node's does. The server then gave one block as the latest for as long as that lasted, and ignored SIGTERM. It now ends.

## JSON-RPC

| option | result |
|---|---|
| go-ethereum's `rpc.Server` | It was used up to "Keep an EVM server's chain on disk". By its source, it starts a goroutine for each message of a socket without a limit, cancels calls only after they have ended, has no hook around a call, and runs a batch serially. A batch of `eth_sendRawTransactionSync` would take a block for each call |
| A dispatcher of our own, with go-ethereum's types and tracers | Chosen |

The first budget counted the bytes of requests and results. One socket that read nothing showed what that missed.

| flood | peak memory before | after |
|---|---|---|
| calls that return 4 MB | 2.1 GB | 2.5 GB |
| calls that revert with 4 MB, which is an error's data | 19 GB | 2.3 GB |
| 30 requests with 1.6 million empty objects each | 5 to 16 GB | 0.3 GB |

go-ethereum's `callTracer` copies each call's input, for which gas does not pay. So the server counts those bytes itself.

## Trying to make or lose tokens

32 bundles tried to accept, set, deposit or pay twice, to forge or take a message, or to revert one half. The chains' dry runs refused all.

In another run, 11 users moved a token, its wrapper, that one's wrapper and the coin over three chains for 120 s: 2,299 bundles and 994 transactions. In 1,045 of the
bundles each leg set an amount by the block, the time and a hot counter, and took the other's. Meanwhile 60 executors, 9 leaders and 9 servers were killed, and chains
were paused. A ledger that was kept from the answers alone matched every balance on three servers of each chain, to the wei. It caught a planted credit of one unit too many.

Reading the code found other bugs, all since fixed:

- A leg's call was shown with its position as `s`, which for half of all bundles is a valid signature of some address. A stranger could fund that, send the same
  bytes, and so replace a final receipt.
- A plain `CALL` inside a `STATICCALL` could change state through the system contract.
- The pool took each transaction to use one nonce. EIP-7702 can use two.
