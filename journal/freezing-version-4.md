# Freezing version 4

Whatever needs a rule had to be fixed before the freeze, or never. This is what became of each known issue of that kind. Options that were not built are reasoned, not measured.

## Fixed

**A stranger's asset filled anyone's history.** Its units cost nothing, so neither did its events.

| option | result |
|---|---|
| A creator needs funds | One unit would buy endless events |
| A holder must first accept an asset | Every first deposit would need a call by its payee, and each payment one more key |
| **The genesis says who creates** | Chosen. Its first account may, as it already runs an exchange, so chains from older releases have a creator too. Nobody can squat on a symbol either |

A registered chain can still make an asset and send it abroad. The admins approve each chain, and can suspend it.

**One account's scheduled calls delayed all others.** [Scheduled calls](scheduled-calls.md#taking-turns) has the cure.

**An owner could take a node's next key.** See [that bug](bugs/owner-takes-a-key.md).

**An audit of the banks' own unit had nothing to compare with.** A new bank now notes the value of its genesis. An older one cannot, since its first root is fixed.

## Fixed in part

**A call that is free of the cap on keys waits up to 2 s for a disk.** Chains from before version 4 were free for good. Now only the versions that they had run by then are, and only
up to 13 GiB, which no earlier release could hold. So no program that ran before meets the cap, and an owner ends the exposure with an upgrade.

| for `AllowManyKeys` | why not |
|---|---|
| Remove it | The exchange's `set_mark` reads 512 keys for each doubling of the price, so a large move would fail once the state had grown |
| Run such a call again every few slots, with 960 more keys each time | Its keys can change between the runs, so all of the last run's may be cold. A call of 5 ms on a state in memory would take 2 s |

A program's own time is not metered, so its author could always hold the chain up. The waiver gives a caller nothing that the program does not grant.

## Not fixed

**False claims on an escrow.** [Three attempts](bugs/false-claims.md) failed. A fourth idea was to hold nothing, and take from the escrow only at the commit. But a yes cannot be taken back,
and the receiving leg may already have spent the credit, so an untrusted chain could then pay out more than it was sent. That trades an abort for lost money. Sponsors keep strangers' claims out.

**A full balance on a chain with over 4 × 10^18.** [Two attempts](bugs/full-balance-blocks-a-market.md) failed. The value exists, and a counter cannot hold it. Wider counters would change every
application's type for amounts. It takes one account with 9 × 10^18.

**A lying executor holds up an upgrade.** That is [a gateway's check](bugs/one-executor-holds-up-an-upgrade.md) and no rule, so the freeze does not bind it. The liar's answer is that of an honest
executor with the old program, and the owner can replace it without its help.

## What holds the version

| what | held by |
|---|---|
| results and digests of the resolver, with keys, lanes, scheduled calls, skipped ids, migrations and a forfeit | `internal/executor/resolve` |
| results, events, fuel and writes of the bundled applications, assets and ordered tables | `apps` |
| the bytes and digests of all that the log stores or a node signs for later | `internal/protocol/wire` |
| the log's own state, and the blocks that commit to it | `internal/protocol/ledger` |
| the clients' vectors, which `-rewrite` could otherwise replace | `client` |
| an EVM chain's digests, and the records of its bundles | `evm/machine` |
| stored folders and roots: an era, a pass, sessions, an asset, a call that comes due later, a shared executor and a state on disk | `internal/testing/fixture` |

Earlier versions have their sums in the tests' text. These are in files, and package `pinned` adds a missing one but never replaces one.

The fixture cannot check its session for ever, since a session lasts at most a year. It leaves out those two calls from then on.
