# The resend of a saved bundle was refused for want of a turn at a hot key

**Found by** the simulator, in [seeds 81,000,617 and 81,008,307](../seeds-past-a-bound.md).

**How it showed.** While a backlog for a contended chain drained, a sender was told `overloaded` for 17 s about a bundle that had long been saved.

**Cause.** A gateway knows only the submissions that somebody watches. Any other resend queued for a turn like new work, though it holds no key.

**Fix.** Before it refuses a bundle that has waited its second, the gateway asks the bundle's chains for its place, and checks that against the log. If it is saved, the gateway follows it.

**What lost.** Asking on arrival: most bundles get a turn soon, and all would pay. Asking only if `resent` is set: a plain resend has no such flag.
Searching the log as for a stopped chain: a running chain's last sections are many, and never the same.

**Cost.** Each such refusal takes a lookup on each chain, and comes that much later: up to 3 s if one of them is silent. The resend still waits its second.
A bundle that finds the queue full, with 8,192 legs, is refused at once as before, as under any other overload.

**Test.** `TestTheResendOfASavedBundleIsAnsweredThoughItGetsNoTurn`. Both seeds pass with this fix on the builds that showed them.
