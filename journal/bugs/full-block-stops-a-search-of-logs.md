# A tool that pages by blocks stuck at a full one

**Found by** a test of the EVM server.

**How it showed.** `eth_getLogs` refused a block whose matching logs pass 64 MiB, and no smaller range exists. `eth_getBlockReceipts` refused it too.

**Cause.** Every answer was made whole in memory, so it needed a limit. A block has none but its gas.

**Fix.** Past 32 MiB, one block's logs or receipts are made while they are written, about 4 MiB at a time. Each page takes a turn, and the request holds room for one page from the start.
That works in batches and on sockets. If a read fails or the server takes blocks back meanwhile, the connection breaks before the JSON ends.

**What lost.** A higher limit: a block at the default budget can have over 500 MB of logs. Smaller blocks: the chain's rules close them, and the old ones stay.
To wait for room page by page: a socket's other answers hold room while they wait for this one, which is a deadlock.

**Cost.** A real server gave 619,776 logs of one block, or 224 MB, in about 4 s. viem took them, with `maxResponseBodySize: false`. ethers in Node had not after minutes: it copies the whole body for each piece that arrives.
The first 32 MiB are read twice. A socket's other answers wait until the long one has been written. A block with its full transactions, and the raw forms of `debug_`, still have the limit of 64 MiB.

**Tests.** `TestASearchGivesAllLogsOfAFullBlock` and `TestPagesComeAsOneArrayOrBreakTheConnection`.
