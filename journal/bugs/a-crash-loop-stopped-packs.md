# One storage node that kept crashing stopped all packs

**Symptom.** A node that started once a minute, and died a second after it began to sign, kept its group from making packs for good. One that stayed down did so for two minutes.

**How it was found.** By a test of packs on real processes.

**Cause.** The wait for an absent member counted from its last word, so each start began it anew. The wait for its receipt ran only in the seconds in which it counted as there.

**Fix.** Each member has a count that rises while it is absent, and falls while it is there. Packs do without it once that has reached two minutes. An offer that needs every member then ends its turn at once,
where it used to wait another two minutes. `TestPacksDoWithoutAMemberThatKeepsCrashing` shows it.
