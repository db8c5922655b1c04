# A committed payment's resend got `no_pass` while its chain was down

**Found by** a test of accounts and passes, after the pass had expired.

**Cause.** The gateway took no answer from the chain for "not saved". It also missed its own memory of the id, since it listed a chain as sponsored only if the pass held.

**Fix.** A final refusal needs a chain's word that it was not given the submission. Without that, or without room to ask, the refusal says to try again.

**Cost.** While a chain is down, a stranger without a pass is told `unavailable`.

**Test.** `TestAResendIsNotRefusedForItsPassWhileItsChainIsDown`.
