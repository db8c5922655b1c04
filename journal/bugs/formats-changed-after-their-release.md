# Two formats changed after they had been released

**Who found it.** A test of the fixture of 0.6.0, once that was written by the released program. No release had this bug.

**Symptom.** An executor that opened a folder of 0.6.0 took its whole history for damaged: 1,122 slots were missing. And a storage node could not decode a chunk from a peer of 0.6.0.

**Cause.** Both changes were made while version 6 was thought to be open. History kept accounts as 32 bytes in place of 64 digits, under the same tag as before. `FoundChunk` got a flag that was always encoded.
The fixture had been written by the changed program, so it agreed with it, and nothing held the messages' bytes at all.

**Fix.** The shorter history is taken out, and commit 44bf69d6 has its code. It saved 14% of executors' history. Keeping it needs a new tag that waits for the chain's switch, which is no part of a round on bugs.
The flag is now a mark, which an older node passes over and never sends.

**Tests.** `TestEveryReleasesFoldersOpenWhole/0.6.0`, and `TestMessagesDifferFromTheLastReleasesOnlyByOptionalFieldsAtTheirEnds`, which holds all 124 kinds of message to the bytes that b351aa6b gives them.
