# "Saved" was one gateway's word, and checking it accused honest ones

**Found by** a reading of the manual's caveats, and a test of the libraries. `save`, `onSaved` and `Watch.Saved` believed any gateway. With TypeScript's
`verifySaved`, 463 of 1,500 payments that were sent at once ended as `unverified`, though all had committed.

**Cause.** Each submission fetched its whole batch again, so the gateway shed some of the reads. The client took any refusal for a refutation.

**Fix.** Both clients prove "saved" whenever the caller asks to hear of it. They read through the log's cache, which shares a section among its submissions,
makes 16 calls at most, and asks any gateway. A read that fails proves nothing: the call goes on to its outcome, which names the place too.

**Rejected.** A proof in the stream's receipt would be the whole section, since a section's root is over its shards.

**Cost.** A round trip before "saved", and a download of the submission's sections. Callers that wait only for the outcome pay nothing. The benchmark sets
`Watch.Unproven`, since it reads saved data back afterwards.

**Tests.** `TestSavedIsNoGatewaysWord`, and in `endings.test.ts` "saved is no gateway's word" and "a receipt that cannot be checked accuses nobody".
