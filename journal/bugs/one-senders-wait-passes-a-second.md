# What one sender had admitted to a slow chain could take over a second

**Found by** `TestAnOverloadedChainDelaysNoOtherAndServesWhatItAdmitsWithinASecond`, when [another fix](outcome-told-with-a-replaced-key.md) moved its schedule. The code before that
fix passed a second too, with 2 of 9 seeds.

**Cause.** A sender's limit swings up to about half a second of its chain's work, and as much again could wait in the gateway.

**Fix.** At a chain's capacity, only half a flight waits. The longest wait in 16 seeds is then 0.75 s.

**Wrong guesses.** That the gateway forgot between swings that the chain was full, and that the limit doubled too soon after one. Mending either left waits of over a second.

**Cost.** Such a sender is told `sender_overload` a little sooner.

**Test.** That one, unchanged.
