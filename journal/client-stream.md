# One paced stream to each gateway

**Problem.** One client must carry 160,000 submissions a second, each with up to three replies. A call for each would
cost a goroutine and an HTTP/2 stream on both sides, and would leave the gateway checking signatures one at a time.
That was ruled out by estimate, not measured. So submissions and reads share one bidirectional stream, in messages that
hold whatever is waiting.

That batches by itself only under heavy load. At a few thousand a second each submission still gets its own message.

**Pacing.** Both ends leave at least a fixed time between messages that are not full. CPU of one process holding the
client, the server, a fake core and the load loop, for 5,000 submissions of 2 KB a second, in two runs on a machine that
was heavily loaded by other work (so compare the rows, and do not trust their size):

| least time between messages | µs of CPU per submission |
|---|---|
| none | 360, 303 |
| 1 ms | 170, 150 |
| 2 ms | 148, 136 |

We chose 1 ms. It halves the cost, and the second millisecond buys a tenth more for twice the delay. A lone request
does not wait.

**Ceiling.** `go test -bench Stream ./internal/api` passed 134,000 small or 122,000 2 KB submissions a second (266 MB/s)
through one stream, on the same loaded machine, with outcomes verified and without the gateway's signature checks. A
client has a stream for each gateway. The largest single cost in the client was the outcomes' Merkle proofs.

**Attestations** go once in a message, not once in a stream. The client's cache already checks each only once, and
this way neither end keeps state that the other relies on.
