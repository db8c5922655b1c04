# A second call that was given up locked its signer out, or ran late

**Found by** a test of the clients on processes, with honest gateways.

**How it showed.** A call was given up, the next committed, and then one that was signed early timed out. Each plain call failed as `out_of_order` for two minutes.
In Go, if the first was declined and now sent again, it committed, and the one that had timed out ran after it.

**Cause.** The first series [no longer bound](given-up-call-binds-too-long.md), but was still exclusive, so later calls did not move to the one that did.
Go also took any submission that was ever sent for a resend, which is held against no stray.

**Fix.** A series that binds displaces one that is only exclusive. A call is a resend only while its positions are those that were sent.

**Cost.** A declined call that is signed again waits, or is refused, like a new one.

**Tests.** `TestASecondCallThatIsGivenUpDoesNotLockItsSignerOut`, its twin in `endings.test.ts`, and `TestADeclinedCallThatIsSignedAgainIsALaterCall`.
