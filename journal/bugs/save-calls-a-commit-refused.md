# TypeScript's save called a bundle refused that then committed

**Found by** a test of the clients on real processes. With the option `transport`, and a proxy that failed the reads of the log for 10 s, 20 of 20 shops were paid more than once. A gateway's quota of requests did the same to 11 of 80 bundles. (The figures are that test's.)

**Cause.** `save` took any news without a place for a proven abort. A provisional result had no place while "saved" was unproven. The stream drops such a result if nobody has asked for it, but the carrier of a program's own transport passed it on. The same news made `submit` drop `onSaved`, on either carrier.

**Fix.** `aborted` needs a verified outcome that did not commit, and the type of the news now allows only an outcome to lack a place. A provisional result is held until "saved" is proven, as in Go, and the proof goes on meanwhile. Both carriers drop results that nobody has asked for.

**Elsewhere.** Go sets `Refused` in three places, none of which rests on a missing fact. The viem package says "aborted" only for an outcome's reason.

**Cost.** With `verifySaved`, `onProvisional` waits for that proof.

**Wrong guess.** My first tests hid the log for 1 s and 5 s, and passed without the fix. Each of two proofs retries for 3 s before it gives up.

**Tests.** "a provisional result that comes before the log can be read is no abort", and "such a result waits until the submission is proven saved".
