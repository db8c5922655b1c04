# A lookup could return neither an outcome nor an error

**Found by** a review of the Go client, by reading. It was not seen on a real network.

**Cause.** Once the context had ended, `verifyProgress` passed on whatever verifying had returned. For a proven expiry that is no outcome and no error,
and `Lookup` then used the nil outcome.

**Fix.** An ended context changes only how an error is told. A proven expiry is `expired`. The stream's replies make the same test, but pass no result on. It costs nothing.

**Test.** `TestAnExpiryThatIsProvenAsTheContextEndsIsAnError`.
