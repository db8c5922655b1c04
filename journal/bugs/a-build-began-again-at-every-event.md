# A build began again at every event

**Found by** the simulator, where one seed with short packs took 29 s of a core in place of 1.5. A storage node had asked the sequencers for the same blocks 6,000 times in a quarter of a second.

**Cause.** The node was building a range in its own turn, and also had an earlier turn's offer to copy for its zone. The range thus counted as due, so the node gave up its build for it, and then chose to build again.

**Fix.** A range that is due ends its own build only if the node has a new turn there. The test is `TestAnOfferToCopyDoesNotRestartANodesOwnBuild`.

**A wrong guess.** I took it for a loop in the new checks of stripes, which had only shifted that seed's draws.
