# Beside a frozen gateway, a true refusal became a minute of waiting

**Found by** a review of the clients' new failover. Release 450da15 does not have it.

**How it showed.** A running Go or TypeScript client paid on a suspended chain just after another gateway froze. It got
`expired` after 60 s, and never `chain_suspended`. Two tests had shown the change, and had been made to expect `timeout`.

**Cause.** The second opinion went into the frozen gateway's open socket. From then on the submission might be ordered, so it
was pursued until every gateway had refused it, which a frozen one never does.

**Fix.** Once a gateway has refused a submission for good, and no copy may be ordered, the next gateway is sent it only after it
has spoken: Go pings, and TypeScript probes. So a frozen gateway gets no copy, and `Declined` is true. Where a copy is out
anyway, a denial stands after the others have had 5 s to say something of the request, and the error is neither `Declined` nor
`Refused`. No denial stands once a gateway has said "saved", nor for a follower.

**Rejected.** The bound alone: each refusal beside a frozen gateway would end as "may still commit". Calling that `Declined`
all the same: a gateway that thaws would order what the checker and callers count as not taken. Skipping gateways that are
known to be silent: an idle one is not known to be, and a good one that pauses would lose its say.

**Cost.** One more round trip to each other gateway for a true refusal. Beside a frozen gateway it takes about 3 s in Go, until
the connection is given up, and 5 s each time in TypeScript. A liar's denial ends a call whose good gateway is out for over 5 s
before it said "saved"; the fate is then reported as unknown.

**Tests.** `TestARefusalBesideAFrozenGateway`, `opinion.test.ts`; `TestRefusedOrUnknown` and `network/failover.ts`, which expect
the refusal again. `TestNoRefusalStandsAgainstSaved` guards the exception.

**With several frozen gateways** TypeScript still waited until the expiry, as a test of this fix showed. A request goes on while any
attempt is open, and each frozen gateway got a new one while another's still was. Once a denial stands, a gateway that has had its turn
gets no other. The test is "a refusal stands beside several frozen gateways" in `opinion.test.ts`. Two first tries at it passed on the
old code, since the attempts overlap only at some patiences.
