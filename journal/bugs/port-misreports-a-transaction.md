# A cancelled deposit counted as made, and a paid claim as unpaid

**Found by** a test of the port, on real processes.

**How it showed.** `depositToPort` returned the hash of a wallet's cancellation. Behind a node that lagged by two blocks, `claim` paid all and reported nothing paid. With a token like USDT, one declined prompt made each larger deposit revert.

**Cause.** viem returns the receipt of whatever took the nonce. `claim` read the contract again after its transaction. USDT changes an allowance only from or to zero.

**Fix.** Both go by their own receipt's log. `depositToPort` also waits past viem's three minutes and past failed requests, since an error would invite a second deposit. Only the caller's `signal` ends that wait. It first sets a leftover allowance to zero.

**Cost.** A leftover allowance costs one more prompt. The amount that `claim` prints is the payee's, without the tip.

**Tests.** `TestAClaimGoesByItsOwnReceipt` in `evm/cmd/harborline-port`, and `evm/tools/deposits.js`.
