# The answers of a chain's replicas could miss each other for ever

**Found by** reading [overload.md](../overload.md), which suspected it. It showed in the simulator. We did not repeat that page's flood.

**How it showed.** Two replicas answered in turn, 4 s apart, as they do when short of time. A saved transaction never got its outcome.

**Cause.** A gateway forgot an attestation 2 s after its first signature.

**Fix.** After 2 s it drops only the outcomes, which are what takes memory. The signatures stay for up to a minute, and the replica that
completes the quorum brings the outcomes again. An executor's kept signatures take at most half of its room, so new ones always fit.

**Rejected.** A longer life for both. While one replica is silent, the other's outcomes would fill its room, and be dropped once the first is back.

**Cost.** Up to 4,096 signatures are held for each executor whose peers are silent, within the bound that there was.

**Not reproduced.** A test once saw a committed bundle's sender hear nothing for 47 s, in a run with wiped sequencers and a full disk.
We wiped each of 4 sequencers at 12 moments with 50 bundles under way, half of the time with the gateway cut off for up to 5 s. All
were answered within 0.5 s of the fault's end. Its cause is unknown.

**Test.** `TestAnswersOfReplicasMeetHoweverFarApartTheyCome`.
