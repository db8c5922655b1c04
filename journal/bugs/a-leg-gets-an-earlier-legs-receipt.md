# viem gave a leg's call the receipt of an earlier one

**Found by** a test that deposits and then withdraws. Once in two runs it read the old balance after the withdrawal's receipt.

**Cause.** A server showed a leg's call as pending until its block closed. All of a wallet's legs use the same few nonces. So viem found a mined call with that sender and nonce, took it for a replacement, and returned its receipt.

**Fix.** A leg's call is unknown until it is in a block, as it was in release 0.5.0.

**Test.** `TestALegsCallIsNeverPending`.
