# A payment after a delegation was accepted, and vanished

**Found by** a test of EVM chains.

**How it showed.** A wallet sent an EIP-7702 authorization, asked for its pending nonce, and paid. The payment got a hash, and was then in
no block and not in the pool.

**Cause.** The pool ignored the nonces that authorizations use.

**Fix.** They count as pending, and a transaction with one is refused. That holds too for an authorization in another sender's transaction,
while that is not behind a gap.

**Rejected.** Reserving from behind a gap would let a relayer keep an account from voiding its authorization.

**Cost.** The pool recovers each authorization's signer. An authorization that waits in another server's pool still races with the payment, as any two
transactions with one nonce do. One that can run [has run before its sender gets the hash](../evm-several-servers.md).

**Tests.** `TestAPooledAuthorizationUsesItsSendersNonce`, `TestAnothersTransactionUsesAnAuthorizedNonceOnlyWhileItIsOnItsWay`.

**Why another server cannot refuse it.** Servers share only the chain. Take two runs in which server B gets a payment with nonce 1 while the chain has 0. In the first, server A holds an authorization
for nonce 1 that it has not yet sent. In the second, the wallet sends nonce 0 a minute later. B sees the same in both, and must accept in the second, since Ethereum's tools rely on waiting behind a gap.
To hold the answer back fails too: a wallet that awaits each hash never sends nonce 0. So the hash of a transaction behind a gap confirms nothing, and `eth_sendRawTransactionSync` tells the truth in both runs.
