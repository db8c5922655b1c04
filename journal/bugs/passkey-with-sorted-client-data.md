# A passkey whose manager sorts its client data could be paid, and could not spend

**Found by** a test of passkeys.

**How it showed.** With a manager that sorts the fields of the client data, every signature was called bad.

**Cause.** Verifiers compared the start of that data, whose order WebAuthn fixes.

**Fix.** From version 5 of the rules on, the type and the challenge may stand anywhere. The check still compares bytes, so no parser of JSON has to agree.
Earlier slots drop such an entry as before, and gateways refuse it until the switch. An executor does not vouch for a section that has one, since a peer of release 0.4.0 would run it unchecked.

**What lost.** A clear error and a warning in the manual, which was the first fix: the money was still lost.

**Cost.** Clients of release 0.4.0 skip such an entry, as they do one of a later format: they cannot fetch it, or prove its abort from the log. Client data with white space between its fields still does not verify.

**Test.** `TestAPasskeyMaySortItsClientDataOnlyFromVersion5On`, `TestAPasskeyThatSortsItsClientDataCanSign`, `TestNoSectionIsVouchedForThatAnEarlierReleaseJudgesOtherwise`, and the end of `version4.test.ts`.
