# A user could take an errand's lapse back

**Found by** a test of verdicts and scheduled calls. On a chain that lets users name what it schedules, an errand stayed open for good.

**Cause.** A scheduled call that aborts is stored again under its id. That is a SHA-256 of known bytes, and so is the key of any name. So those bytes named it, for `Unschedule` and for `Schedule`.

**Fix.** The next try is stored under the inverted id, as an errand's end already was. One function makes both keys.

**Wrong guess.** The first test passed without the fix. Its chain was idle, so the try was overdue by the next call, and an overdue call cannot be taken back.

**Cost.** Version 7 (`NameableRetries`).

**Test.** `TestNoCallCanTakeBackALapseThatIsMadeAgain`.
