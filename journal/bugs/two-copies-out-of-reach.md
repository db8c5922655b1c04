# Two copies of a folder can run if they cannot reach each other

**Found by** reading, and shown in simulated time: two sequencers with one key both sign. That uses up one of the liars that the network bears.

**Cause.** A node finds its copy only by dialling its own registered address.

**Why it is not fixed.** Only their peers see both, and a node must not stop on what peers say, or liars could stop it. It would need proof.

| proof (reasoned, not built) | why not |
|---|---|
| a nonce for its seat in a slot, other than its own | nonces are not signed, so a lying leader can make one up |
| a signed nonce | it changes the blocks, and a leader can replay one of an earlier start, unless starts are counted on a disk that may be old |
| a vote of its key that it did not cast | it comes after the harm, and each copy would find one, so both would stop. Other roles cast no votes |

**Built and undone (3f2c6fb6).** A peer took a nonce to the node's address, where the process signed it with its serial. We thought that no liar could then stop a node. But any holder of the key
can answer, and a drill has all keys. In a test on real processes, one peer that reached a drill stopped three real nodes within 200 s. By the code, a peer with a stale address could also stop the right
copy after a move. That is worse than the bug.

Copies that share no peer cannot be found by any means. So it is a stated limit.

**Test.** `TestTwoCopiesOfASequencerThatCannotMeetBothSignAndSplitNoLog`.
