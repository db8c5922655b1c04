# A long wait and a slow report ended as `timeout`

**Found by** a test of hot keys across regions.

**How it showed.** A leg waited nearly its 100 slots for a key, and its report took over 20. The deciding leg then had no turn. The bundle held its keys until the deadline, and blamed a healthy chain for a missing verdict.

**Cause.** A deciding leg was silent after any late yes, so as not to take the blame for another chain's outage.

**Fix.** The log tells the two apart. A report names the one before it. If that one covers the bundle's place and had no verdict on it, the chain was up and the leg waited. If the leg also ran before the last turn, the deciding leg says no from version 5 on: as `conflict`, with the other chain in the detail. That is an ordinary verdict, so installed clients prove the same abort from the log.

**What lost.** [A shorter wait](decider-waits-past-its-turn.md) aborts healthy bundles. Letting the late deciding leg run with holds would commit the bundle, but any chain could then hold a contended chain's book by delaying its yes (reasoned).

**Cost.** One verdict. The abort names the deciding chain, and only its detail the other. A leg that has waited and whose chain then also misses one report can end so too.

**Test.** `TestALongWaitAndASlowReportEndAsAConflict` and `TestADecidingLegSaysNoIfAnothersWaitHasTakenItsTurn` in `internal/executor/resolve`.
