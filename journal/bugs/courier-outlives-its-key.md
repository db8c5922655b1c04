# A courier ran on without a key or a pass

**Found by** a test that followed the manual as a newcomer. `courier --from KEY` started while the key was unlocked. Once that had ended it signed nothing, though it had the passphrase, and errands lapsed.

**Cause.** It took the signer that short commands use, which prefers the key's agent. It also read its passes once, and those last a day by default.

**Fix.** With the passphrase in its environment it opens the key itself. Each second it reads its files of passes again, and it exits if a pass has ended or its agent is gone. To exit only at a failed attempt would have risked that errand. A refusal as `no_pass` is no reason to exit, since any stranger can place an errand with a leg on a sponsored chain.

**Cost.** A courier no longer starts with a pass that is malformed or has ended. `keys lock` does not stop one that has the passphrase.

**Test.** `TestACourierOutlastsItsCredentialsOrEnds`.
