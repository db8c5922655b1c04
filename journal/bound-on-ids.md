# A bound on remembered ids, in the rules

## The problem

A chain remembers each id until it expires. [Only gateways held far expiries back](bugs/remembered-ids.md), so one that lied could fill the executors' memory.
A replay met the same ids, so the chain stayed down until its machines got more. This was shown in a test of the executor, and not on real processes.

## Options

All but the last were reasoned, and not built.

| option | result |
|---|---|
| an executor skips what it has no memory for | replicas with different memory differ |
| past a count in the rules, abort the entry | its id must still be remembered, or a copy gets a second outcome |
| past that count, skip the entry and forget it | a client takes a copy without its yeses as proof of an abort, and a later copy could then commit |
| also change what clients take as proof | they cannot know that a chain was full |
| **skip it, and remember its cohort** | chosen |

A **cohort** is the bundles that expire in one second, and are all valid for over 70 s or all not. Once a chain has skipped a leg, it skips that cohort's
other legs. So no later copy takes a place, and proofs from the log stay true. With a lifetime of 600 s there are about 1,200 cohorts. A transaction closes
none, since the log proves nothing about it.

Far expiries get a third of the room, and cohorts of their own. So a flood of long-lived ids shuts out no client that signs with the default expiry.

## The figures

These are computed, and not measured. An entry is charged 88 bytes, which also covers a lane's mark. The room is 256 MiB and half the limit on state: 15.3 million entries
by default, of which 5.1 million may be far. So a chain takes about 8,000 calls a second with the longest expiry, however much memory its executors have, until its owner raises
the limit. With the default expiry of 60 s it takes about 250,000.

Executors tell gateways when under 500,000 are left, which is five seconds at 100,000 calls a second. So with correct gateways a submission is refused before it is saved.

## What is left

A lying gateway can keep a chain full, within its quota, until the admins remove it. Others' submissions are then refused or skipped. The room returns as the ids expire.
`TestOneGatewaysFloodOfIDsShutsOutNoOtherGateway` is expected to fail.

A share for each gateway was reasoned, and not built, since it would make things worse. A leg that is skipped closes its cohort for all gateways, or else another's copy could commit after a proven abort.
So a liar would shut out all bundles once it had filled only its share. The share would have to be kept before ordering, and sequencers see no expiries.

A reserve was tried in the rules' tests, and not kept: past the limit, each gateway could add one short-lived id in a slot, up to an eighth more. Another gateway's transaction then ran beside a flood of transactions.
But beside a flood of legs its bundle was still skipped, since those had closed its cohort. Gateways would also have to stop refusing for a full chain, and so would save calls that are then skipped, whenever honest load fills it.

The tests are in `internal/executor/resolve/ids_test.go`, `internal/executor/run/room_test.go` and `internal/gateway/ids_test.go`.
