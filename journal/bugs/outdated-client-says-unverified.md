# A client that was too old said `unverified`

**Found by** a test of upgrades. After the switch to version 3, the Go client of 450da15 gave `unverified` for `Lookup` and `History`, which reads as a lying gateway.
We saw the same on processes. Its `Read` gives `unavailable`, with `outdated` in the text, and only `Refresh` that code.

**Cause.** After an answer that does not verify, the client asks for the registry, and it dropped that request's error.

**Fix.** A proven switch to newer rules ends the call as `outdated`. That helps at the next switch. The released client stays as it is: a gateway cannot tell it from
any other caller of the API, and its answers are true.

**Test.** `TestAnAnswerThatDoesNotVerifyUnderNewerRulesIsOutdated`.
