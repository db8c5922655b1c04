# Versions of the rules, and a bound on reports

## Switching the rules

**Problem.** Several fixes change what a call does, and a network that 0.1.0 stored must replay to the same roots. The
options were reasoned from the code; only the chosen one was built.

| option | why not |
|---|---|
| operators name a slot in a file | two nodes with different files fork a chain, and a client has only the genesis |
| a change that the admins sign | a network may have no admins, and until they act it runs with the known faults |
| a version in each header | followers skip empty slots, so they could not tell on which side a timer fell |
| **an amendment that the leader adds by itself** | chosen |

Amendments already name their slot, reach every follower with the first slice after them, and are proven to clients.
The switch takes no revision of the members, so a change that admins signed before the upgrade still fits.

The switch's block orders nothing else, and no sequencer votes for another block under old rules. So the new program
never orders work under the rules that it knows to be faulty. The check is at the vote and not in the ledger, which
must still take the blocks that 0.1.0 stored or had notarized.

**What old slots need.** A header of version 2 did not decode in 0.1.0, which ended the section there. A lying gateway
could have had such bytes ordered, so a legacy slot still ends there, even if that entry's signature is false.

**Old peers.** A new node could accept the old protocol name and then hang up, but the old node would take that for a
good link and dial again without a pause. So only the dialling side offers the old name, and ends the handshake when
the peer picks it. A node of 0.1.0 cannot be told anything.

**Measured** with `scripts/upgrade` on 32 processes and 4 cores, at 500 submissions a second from each client. Killed
at once: 3,999 saved submissions and 1,502 roots held, and the 11 bundles that were open at the switch committed.
We expected open bundles in a rolling upgrade too. The first run had none, most likely because the gateway was upgraded
some seconds before the old sequencers lost their quorum.

## Reports

**Problem.** A chain with a quota of 1 KiB a second and no traffic put 89 MB of made-up verdicts in the log in one
simulated second (the figure of the review that found it).

| option | why not |
|---|---|
| charge reports to the chain's byte quota | a verdict with a long reason is larger than its entry, so anyone could fill an honest chain's quota with entries and starve its reports |
| check each verdict against an ordered entry | sequencers see only the lengths of sections |
| **a section earns one verdict for each 200 bytes** | chosen |

No bundle's entry is shorter, and an honest chain has at most one verdict admitted for each. So it never waits, while a
liar's reports stay within about twice the bytes that its quota let in. Credit lapses after one to two periods of
`deadline_slots` plus `report_age_slots`, so it cannot be hoarded. A report without verdicts is free, since a chain can
have only one for each slot, of about 40 bytes.

Suspension is kept with the members and not in the chain's entry, where the owner could outrun it with revisions of its
own. It flags the chain as lagging, so bundles abort by the rule that they already had. That also refused the chain's
reads as `chain_lagging`, which we saw only when the command line tried a call on running processes.
