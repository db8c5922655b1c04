# When the client leaves a gateway

**Problem.** A gateway can be dead, frozen, or talk and do nothing. A timeout on each request finds all three, but it
cannot tell them from a network that is slow everywhere, where resending doubles the load. These choices come from
reasoning and from the tests in `client/failover_test.go`; the alternatives were not built.

**Three signs, each needing a better place to go.**

- Silence. The gateway's heartbeat does not pass through its core, so overload does not stop it. The client counts
  its own ticks rather than time, so a paused client blames nobody. A silence that proves false raises the limit for a
  while. Requests move only to a gateway that is in better condition.
- No progress. Only a verified outcome counts, since "saved" can be made up, and only while another gateway does
  give outcomes.
- One overdue request. It is resent within a budget. These resends also supply the evidence for the second sign when
  all of a client's traffic is on one gateway.

**Refused or unknown.** Nothing is written to a connection until the gateway has answered a ping. It costs one round
trip at the start, and makes "no gateway is up" a refusal instead of an unknown. Once an attempt has gone unanswered,
a later refusal says nothing of the id, so the client pursues it past the retry limit.

**Seen.** At 3,000 submissions a second, with one of four gateways in turn killed, paused and cut off, all 59,935
valid submissions committed. The time outside the gateway that answered, for bundles, was 243 ms at p99 and 514 ms at
most, on a machine with about twice as much work as cores.

**Across regions** the move itself is slow, since the connection to a far gateway is idle. [regions.md](regions.md#the-last-runs) has
what the client does about that. Several connections to each far gateway would start faster, and were not built: a signer's calls
must keep their order.
