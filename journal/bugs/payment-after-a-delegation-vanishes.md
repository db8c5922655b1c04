# A payment after a delegation was accepted, and vanished

**Found by** a test of EVM chains.

**How it showed.** A wallet sent an EIP-7702 authorization, asked for its pending nonce, and paid. The payment got a hash, and was then in
no block and not in the pool.

**Cause.** The pool ignored the nonces that authorizations use.

**Fix.** They count as pending, and a transaction with one is refused. That holds too for an authorization in another sender's transaction,
while that is not behind a gap.

**Rejected.** Reserving from behind a gap would let a relayer keep an account from voiding its authorization.

**Cost.** The pool recovers each authorization's signer. An authorization in another server's pool still races with the payment, as any two
transactions with one nonce do.

**Tests.** `TestAPooledAuthorizationUsesItsSendersNonce`, `TestAnothersTransactionUsesAnAuthorizedNonceOnlyWhileItIsOnItsWay`.
