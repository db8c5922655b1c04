# Tickets for hot keys

**Problem.** A leg that waits too long for a key aborts, after its client has been told that it is saved. So gateways paced such bundles. But a gateway cannot
tell a bundle's keys, and judged by how long each took, with a limit for each caller, a pool for each chain, and rules for leaving the pool and for being recalled to it. Four tests were
expected to fail. A fifth, `TestManyCallersOfAHotKeyAreRefusedAndDoNotAbort`, passed by its seed's luck: with `-seed`, saved bundles aborted in 3 worlds of 16.

| option | result |
|---|---|
| Tell the gateway how long each bundle waited for its key | Not built. A burst fills the key before any outcome is back, and each gateway still gives out the whole room |
| Let the rules queue any number of legs | Not built. Their bundles hold keys on other chains meanwhile |
| **Ask the chain first.** An executor finds the keys by a dry run, and counts what it has promised | All five tests pass, and so do all tests of hot keys in 16 more worlds |

**The room of a key** is computed as [a window's limit](one-admission.md) is. A bundle that was one of n with a ticket, and took s slots, shows that the key serves
n × patience / s within the patience. That needs no knowledge of rounds or groups. One signer's legs form no group, so each signer has such a room at each key as well.
Without that, a room that groups had earned could be filled by one signer, with twelve times the wait (reasoned).

**The dry run is a read.** It shares the reads' queue, their allowance for each caller and their guard against a call that never returns. So tickets take no time from
the chain's slots, and a contended chain's executor spends at most what readers could already make it spend.

**The price** is one round trip to the executor and one more run of the leg, for those bundles alone. No bundle of `peak.toml` needs a ticket.

**A slip,** found by the simulator: a chain whose executors never answer had its bundles refused for good, as if a key were hot. Since nothing was ordered for it,
it was never flagged either. A ticket is advice, so after a second of silence from all of them the bundle now goes on.

**Found by a test on processes.** Tickets were asked for before signatures were checked, so unsigned legs in another's name took the room of keys that only she can write.
Her p99 was about 1 s, against 152 ms when a third name was forged. It is now 188 ms against 118 (one run each of 60 bundles, on a busy machine).

| where to check | result |
|---|---|
| as the submission is decoded | not built: a flood would be checked before it is refused |
| in one queue for all callers | not built: a flood's 4,096 bundles would be in front of others' |
| **in a queue for each caller, after the limits** | chosen. The batcher keeps the verdict, so nothing is checked twice |

Legs with unknown keys had no room for each signer. In simulated time one signer's flood of large legs made another caller's wait 559 ms, and now under 100. That failed on 3 seeds of 12, at up to 108 ms, while a signer's first room was as large as the key's. With half of it, 24 of 24 pass. Beside 200 signers
they still waited 368 ms, until [callers had shares](bugs/large-legs-share-one-room.md). Dry runs of any size would end that, but would send a flood's bytes to an executor outside all quotas, so we did not build them.

Fourteen callers could also fill a gateway's 8,192 places between them. A caller's first ticket now has a place beyond those.

A stranger could send a signer's finished bundles again, and 37 of 40 then waited for room at her key. A request now has the expiry, by which the executor finds a used id, and that ticket takes no room.

**Left out.** A bundle with holding legs on two contended chains gets a ticket of the first only. A dry run sees final state, so a leg that depends on its sender's
unresolved calls may stop before it reaches its hot key, and then gets its ticket at once.
