# Leads about the gateway and the clients, and what came of them

## A slow chain on starved cores

The two tests ran on two cores beside busy loops.

| busy loops a core | `TestASlowChainShedsOnlyItsExcess` | `TestASilentChainTakesNoHostage` |
|---|---|---|
| 8 | 6 of 6 pass | 6 of 6 pass |
| 16 | the first run failed, with 1.2% served | its one run passed |

**The failure is the burst from many keys** (`TestALumpWithManyKeysDoesNotShutAnotherCallerOut`). The log all but stood for 3 s, and an open
window takes 12,000 legs before any is late. So the chain was given over 6 s of work, and all that came in the 4 s that the test measures
was shed. The chain was not idle: it ran 543 calls in the last second that was counted.

[It is fixed](bugs/burst-from-many-keys-fills-a-window.md), and the test is unchanged.

The silent chain's one known failure was the harness's: it kept the last error of any code, and an `expired` names no chain. It keeps the
awaited one. Such expiries came in 3 of the 7 runs, which then take over a minute. By reading, a client that has left a silent gateway
pursues its submission until it is proven to have expired.

## Not reproduced, or not explained

- **`TestALostRegionCostsOneTimeout/5`.** It runs in simulated time, and `/5` and `/6` gave the same figures to the nanosecond in four runs.
  Their slowest bundles take 752 and 782 ms against a limit of 800. So any change to the cores can move it past the limit, which would
  explain a failure that went away with no named fix. It does not fail by chance.
- **Saved submissions get no outcome while their chain is far behind.** In the starved runs above a chain was up to 16 s behind, and no
  submission ended in `timeout`. We then held a chain 75 s behind on processes, past its submissions' expiry: frozen, killed and wiped, or
  running slow calls; and frozen, killed or slow while one of two gateways was restarted. Three Go clients sent transactions and bundles, through either gateway or
  both. In each of the six runs every saved one, of 730 or more, had its outcome within about a second of the chain being ready, and the chain's count matched the commits.
  A client whose `Timeout` ends first gets `timeout`, as the manual says.
- **Looking up aborted bundles is slow.** Each needs its header, and so a section from storage, and the Go client read 8 sections at once.
  Across regions such a read takes about three round trips of 80 ms, which gives the 30 a second that were seen. That is arithmetic, and
  was not measured. The client reads 16 at once and keeps 16,384. Many more would take its share of a gateway's memory, at 4 MiB each.

## Checked by reading

| lead | found |
|---|---|
| overlapping lookups of one id get a false `unavailable` | mended: each caller has its own 3 s |
| reading the log for a proof cannot be cancelled | mended: a trial asks before each step whether it is wanted |
| a resent transaction of a suspended chain is refused | mended: it is recalled, as a bundle is |
| a lying gateway's registry exhausts memory | mended in `api/amend`, which decodes within a bound |
| an unreadable section is taken for "never saved" | mended: the refusal is then `unavailable` |
| `--timeout` at the largest duration overflows | mended |
| bytes that never decode use up the shared intake | true: see [its file](bugs/garbage-takes-the-intake.md) |
| a gateway starts with `require_key` and no key | meant: it refuses everybody and warns, and revoking the last key must not keep it from starting |
