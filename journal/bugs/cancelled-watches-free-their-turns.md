# A caller could ask executors for any number of spans by cancelling watches

**Found by** a reading of a gateway's shared places, after a test of gateways. It was shown in simulation only.

**How it showed.** A caller with one turn started and stopped 100 watches of old slots, and all 100 spans were asked for. An executor queues 64 questions of a gateway.

**Cause.** A stopped watch gave back its turn at once, while the executors went on with its span.

**Fix.** It keeps its turn and the chain's place until the answer, or for 3 s, as a cancelled read does. Waiting without a limit would ask a dead chain for ever.

**Cost.** A caller who has just cancelled eight such watches waits for their answers before the next one catches up.

**Test.** `TestAStoppedWatchKeepsItsTurnUntilTheExecutorsAnswer`.
