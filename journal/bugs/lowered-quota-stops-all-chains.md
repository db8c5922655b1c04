# Lowering a flooded chain's quota stopped all chains

**Found by** a test of the gateway under stress.

**How it showed.** With 20 MB in flight, a chain's quota was cut to 20,000 bytes a second, as the runbook advises. Both gateways then refused every other
chain's payments for the whole minute that the test waited (its figures).

**Cause.** What a gateway had accepted under the old quota was charged at the new one. The sequencers held its batch back, and with it the whole lane.
When that expired, the gateway put the same entries first in the next lane.

**Fix.** From version 3 of the rules, the log charges at the highest quota of the last `batch_life_slots`. Gateways go by the new one at once, for all
that they seal afterwards. What comes back from a batch that has expired is parked while its quota is used up, so other chains pass it.

| option | why it lost |
|---|---|
| delay the new rate in the check that holds batches back | a debt is a time, fixed when it is charged, so the lane would only be held later |
| give up a held batch at once, for a fresh lane | it could still be ordered, so its bytes would count twice |

**Cost.** A lying gateway can go on at the old rate for 500 more slots.

**Test.** `TestLoweringAQuotaHoldsUpNoOtherChain` in `internal/gateway`, with batches that are on their way and with batches that expire.
