# A drill's permits and authorizations were valid on the real network

**Found by** a review of the known issues.

**How it showed.** In a drill, a leg's calls saw the real chain's id, so a permit worked there only if it was signed for the real network. And a drill's servers took an EIP-7702 authorization for chain 0 or the real id, and so put it into a log that others can read.

**Cause.** [The earlier fix](drills-transaction-counts-for-real.md) covered only a transaction's own id, since stored drills must replay as they ran.

**Fix.** From version 7 a leg that a drill has ordered sees the drill's id. One that the real log had ordered keeps the real id, since it may have said yes with that. A drill's servers refuse an authorization with any id but the drill's.

**Cost.** Version 7 (`RealIDsInDrills`).

**What no rule can mend.** A contract that stored the id at its deployment checks permits against that in the drill too. The drill has the real state, so it accepts just the signatures that the real chain would.

**Tests.** `TestADrillsLegSeesTheDrillsID` and `TestADrillsServerTakesOnlyWhatIsSignedForTheDrill`.
