# One gateway's word ended a call, beside a good gateway

**Found by** tests of the clients, of the operator's tools and of the record of requests.

**How it showed.** A gateway that was cut off or lied got `unknown_chain`, `expiry_too_far`, `change_refused`, `not_found` or
"too few executors answer" believed, and `lookup` then denied a committed payment. TypeScript stopped at one `unauthorized`.
`Refresh` took a cut-off gateway's registry. A retry-after of a day parked followers, and submissions that might be ordered.

**Cause.** The clients moved on only after a few codes, each client by its own list, and counted failures without noting
whose they were.

**Fix.** `failover.go` and `failover.ts` keep each gateway's last word. Any error without a proof sends the request to each
gateway that has not been asked. Then the word that denies least counts: "later" from a gateway that works, then `pending`,
then a denial. A gateway that is out does not count, so one gateway is still enough. What may be ordered, and a follower, end
only if every gateway refuses for good, and take a retry-after for 2 s at most. `Refresh` verifies the header, and asks all
the others unless it is within a second of the clock.

**Rejected.** Moving on after shed load too, which multiplies it. So a liar that only says `chain_lagging` still fails its
own callers, as `Declined`. Requiring `not_found` from every gateway: one dead gateway would make each search of all chains
wait and fail. So it remains the word of the gateways that work. Failing `Refresh` on old headers: operators need the
registry most while the log stands.

**Cost.** A true refusal, and a lookup of an unknown id, take a round trip to each gateway. While a chain is down, a call
waits for each gateway to give up on it. In TypeScript a gateway that takes connections and says nothing delays a refused
lookup by 5 s. What a silent gateway does to a refused submission is in [its own entry](refusal-beside-a-frozen-gateway.md).

**Tests.** `clients/failover.json`, which `TestWhatFollowsEachRefusal` and `failover.test.ts` both run;
`TestRefreshPassesOverAGatewayThatIsCutOff`; `TestAFollowerGoesOn`; `follow.test.ts`.
