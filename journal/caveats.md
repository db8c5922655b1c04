# Caveats that were bugs

Every warning in the manual and in the package comments was read again. One that described a wrong result, a loss or a
leak under the defaults was to be fixed. Options that were not chosen were rejected by argument, and not built.

| the manual said | what was wrong | now |
|---|---|---|
| destroy a retired sequencer's key | nobody would, and a client that starts from the genesis believes any past quorum | a node writes over its key file when a proven registry retires it. A marker stays, so that a restart still says why |
| the TypeScript client accepts a replaced executor's key for 30 s | it had no bound for a client that had been idle, or had its own list of gateways. The Go client had the same hole, since only the gateway in use spoke | see below |
| a withheld section looks like an invalid one | a fetched batch could lack submissions, without an error | the audit's proof of invalidity is demanded on every fetch. In Go that removed a second check |
| `abort_inferred` is one gateway's word | it ended the call | [the log proves the abort](proven-aborts.md) |
| `read --verify` | the command showed a gateway's word as "Final" by default | the flag is gone, and it always verifies |
| a field that is left out is zero | a forgotten `market` traded on market 0 | descriptions list the required fields, and the command line refuses |
| an exchange's deficit stays with the position | the other side could withdraw it as profit, and a liquidator would only lose | the operator's balance covered it, which was a mistake: see [close-outs](close-out.md) |

Following the manual showed two more. `chain run` killed a replaced executor before it could erase its key. And `status`
called a network healthy under another network's genesis file.

## Retired keys and a gateway that hides the change

An honest gateway never relays a retired key's signature. So a count of changes in each reply, which I first meant to
add, helps nobody: the news has to come from another gateway. For the Go client, each gateway now wakes an idle stream
when its registry changes. Pings from the client would have kept every idle stream's heartbeats going. The TypeScript
client has no stream, and asks two gateways in turn, once a second while it is in use. Asking all would grow with the
network. If every gateway that a client reaches hides a change, it cannot know.

## Left, and why

- **The libraries' reads are verified on request.** A signature for each read is work for executors at the full rate
  of reads.
- **A refusal has no proof.** Whoever holds signed bytes can have them ordered until they expire. The manual now says to
  resend the same bytes, and to sign anew only after an abort or an expiry.
- **A trusted chain can issue value.** A cap for each pair of chains is what untrusted chains already get. It stops
  value from going round through a third chain, which the benchmark's bundles need.
- **A deficit at liquidation, and card draws that could be worked out,** were left here too. Both lost users' money, and
  have been fixed since: see [close-outs](close-out.md) and [the deal](card-deal.md).

## The files in deploy/

No Docker engine, running systemd or Grafana was at hand, so the image has not been built, the unit has not been started
and the dashboard has not been drawn.

| file | what was done instead |
|---|---|
| `Dockerfile` | its Go steps ran on just the files that it is given, with empty caches. One node of each role then ran that program as user 65532 in an otherwise empty root, in a network that passed the benchmark's checks |
| the unit | `systemd-analyze verify` passed, with the program's path changed. The system calls of those nodes, traced under that load, are all in its filter. A storage node with an archive opened only IPv4 sockets, and mapped nothing writable and executable |
| `prometheus.yml`, `alerts.yml` | Prometheus 2.42 scraped that network of 35 nodes and evaluated all rules. `NodeDown` fired for the five that were stopped |
| `dashboard.json` | every query ran there, and all but that for refusals, of which there were none, gave data. Grafana's Go SDK found 13 required fields missing, and now accepts it strictly |
