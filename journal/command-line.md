# One command line for every chain

**Problem.** A bundle's header lists the exact bytes that its legs send each other. People cannot be asked to write
those, and the command line must not know any application.

| way to get the messages | verdict (reasoned, not measured) |
|---|---|
| a builder for each application | a new chain would need a new command line |
| patterns in the header | a signature would no longer fix what is paid |
| **try the legs, pass on what they send, repeat** | chosen: a built-in query, so it is verified like any read |

The TypeScript client lacked it at first, and the tutorial had to spell out JSON with its fields in the right order.
Both clients have it now. A trial must fit in a query of 4 KiB: a leg with 30 payments did not, and is told to list
its messages.

**Files.** We rewrote a bundle in TOML and JSON, an arguments file, a signed file, a genesis and a change in the ways
that editors and people vary them. Bundle and arguments files gave the same result or a refusal that names the place.
The genesis, a chain's genesis data, changes and imported keys each had a reader of their own that took no byte order
mark, and a change could repeat a key, so that its signer read one value and signed another. Both are mended.

## Time of each interface

Milliseconds, medians of 8 or 9 runs against `harborline up`, with 16 ms slots, on a 32-core machine that was
overloaded by other work. The command line's include its start, 9 ms, and for a bundle the dry run. The large bundle
has 240 KB.

| | command line | Go | TypeScript | JSON over HTTP |
|---|---|---|---|---|
| small bundle to final | 81 | 33 | 32 | 32 |
| large bundle to final | 80 | 34 | 34 | 32 |
| large bundle fetched and verified | 49 | 10 | 36 | |
| 1 query | 36 | 16 | 17 | 17 |
| 1,000 queries | 49 | 18 | 26 | 22 |
| 1,000 queries, verified | 103 | 87 | see below | |
| 500 bundles at once | | 87 | see below | |
| a call with an encrypted key | 940 | | | |

Size hardly matters; slots do. TypeScript's signature checks were the slowest part that could be mended. It imported a
key for each check, and outcomes that arrived together each checked their common attestation. Two turns of five runs:

| TypeScript | before | after |
|---|---|---|
| 1,000 queries, verified | 335, 321 | 190, 166 |
| 500 bundles at once | 1,492, 1,433 | 690, 1,091 |

What is left of the second is mostly a connection for each call. The 900 ms for an encrypted key is age's scrypt, and
is what protects a stolen key file, so it stays. Programs that sign often should use a client library.

**A pool from the docs alone.** A second constant-product pool, written from the manual without sight of any source, took
4,500 of 4,500 three-leg bundles at 450 a second on one key (p50 51 ms, p99 69 ms; one run, one signer). The awkward part
was that a payout's amount must be signed in advance, which `docs/build/chains.md` now explains. Still awkward: the faucet's
refusal does not say that its own million has run out, and `docs/build/clients.md` has no example with messages or keys.
