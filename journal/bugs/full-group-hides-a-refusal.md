# One full storage group hid the other gateways' refusal

**Found by** a test of storage groups. A call with an expired pass ended as a retryable `storage_full`, and so did its signer's next two, which were valid.

**Cause.** Both clients ranked `storage_full` as the word of a gateway that works and may yet take the call. That outweighs a denial, so the call was retried, and held up its line.

**Fix.** It counts as that gateway's outage, like `unavailable`. It costs nothing.

**Test.** "one refuses, and the other's storage is full" in `clients/failover.json`, for both clients.
