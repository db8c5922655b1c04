# A passkey that could never sign got no reason

**Found by** a test of passkeys.

**How it showed.** With a manager that sorts the fields of the client data, every signature was only called bad.

**Cause.** Verifiers compare the start of that data, whose order WebAuthn fixes.

**Fix.** Both clients name the cause and the way out. The manual says to try a passkey before it is paid.

**What lost.** Accepting any order: nodes and installed clients would have to agree on a parser of JSON, for managers that break the standard.

**Cost.** None.

**Test.** `TestSignersOfEveryKindSignTheirOwnCopies`, and the refusals in TypeScript's `version4.test.ts`.
