# A leg's call passed for the wallet's own transaction

**Found by** a test of EVM chains.

**How it showed.** After a new wallet's bundle, viem gave the leg's receipt of success for a transaction that reverted, and ethers called a
payment cancelled that was made.

**Cause.** A leg's call was shown with its signer as sender and its position as nonce. Both libraries take a mined transaction with their
sender and nonce for a replacement.

**Fix.** From version 5 of the rules on, the nonce is 2,147,483,000 plus the position. Earlier blocks keep their hashes. A server of release
0.4.0 goes on after the switch with the old nonces, so stored blocks have a new format number, and an upgraded server makes those blocks
again.

**Rejected.** A nonce of 2^52 fits JavaScript, but not the 32-bit column in which Ponder keeps nonces. Another sender would hide who called.
Changing old blocks would look like a reorganization of the whole chain.

**Cost.** An old server's hashes differ from others' until it is upgraded, and it cannot open an upgraded store. A wallet that sends two
billion transactions meets the 18 nonces again.

**Tests.** `TestALegsCallHasNoNonceOfAWallet`, `TestBlocksThatAnEarlierReleaseMadeAfterTheSwitchAreTakenBack`.
