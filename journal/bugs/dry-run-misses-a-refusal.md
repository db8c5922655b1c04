# A dry run passed a call that fails

**Found by** a test of the guards against chains.

**How it showed.** A call that returned an `app.Error` with no code was shown as succeeding, and then aborted.

**Cause.** An empty code is how a trial says success.

**Fix.** The trial gives such an error the code `failed`.

**Rejected.** Giving the error a code in the call itself, which would change outcomes and so old roots.

**Cost.** None. A chain gets the fix when its program is rebuilt.

**Tests.** `TestATrialFailsAtAnErrorWithoutACode`.
