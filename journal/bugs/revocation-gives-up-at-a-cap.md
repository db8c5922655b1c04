# A revocation that also set a session's cap gave up after 20 slots

**Found by** a record of clients under version 5 of the rules.

**How it showed.** On a contended chain, a transaction that removed a stolen key and granted or capped a session aborted as `conflict`. The stolen key then spent. A thief's own bundles were enough.

**Cause.** A cap is a counter, and a contended chain lets a call wait for a held counter only for the patience. The wait for the revoked key's calls usually came first and hid that.

**Fix.** In version 5, a transaction that changes keys waits for any key until its deadline. That alone was too little: a renewed session's later bundles held its cap past that deadline. So while a change revokes any key, the sessions whose caps it sets are refused too.

**What lost.** Sparing only a change that is known to revoke: a run that a held key stops may not have got that far.

**Cost.** Its sender's later calls wait with it, and a session that it renews gets `conflict` meanwhile.

**Test.** `TestARevocationThatAlsoSetsACapOutwaitsThatSessionsBundle`, `TestARemovalThatRenewsABusySessionIsNotOutlastedByIt`.
