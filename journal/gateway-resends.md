# Resending batches without a storm

**Problem.** When storage or the sequencers go dark, a gateway holds a second of traffic. Resending all of it on a
timer would push that much at every dead node each time, and bury them as they return. Backing off far would make
recovery slow. Timers alone also fire wrongly under overload, which is when a resend hurts most.

**Choice.** A link keeps order, so a receipt for a later batch shows that an earlier one was lost or refused, and
only that evidence releases resends in bulk (1 MiB a node each 25 ms). A silent node gets one batch as a probe, at most
400 ms apart; its receipt is the evidence for all the rest. Certificates work alike: while no slots come, only a lane's
first is repeated. A lane with 64 unordered batches seals only full ones, and after a second without a save the gateway
refuses new work, so the backlog stays small.

Plain timers were rejected on paper and not built: 50 waiting batches resent each 400 ms for 10 s to 4 nodes would be
5,000 messages. `TestBlackoutEndsWithoutAStorm` holds that outage to under 150.

**Stuck lanes.** A gateway never refuses what it has batched. When a lane's first batch expires, or the sequencers may
have forgotten the lane, everything in it is batched again in a fresh one. In the second case the old batch might still
be ordered, which is harmless, since an id takes effect once.

**A wrong guess.** The time from certificate to slot was at first sampled only for batches that were never resent, as
TCP does. On links of 40 ms each way every certificate was resent before its slot came, so nothing was ever learned:
188 resends for 100 submissions. Now every batch counts, unless it took 400 ms or more: an outage would otherwise
leave the longest pauses just when recovery needs short ones.
