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

**Ceiling.** `go test -bench Stream ./internal/process/api` passed 134,000 small or 122,000 2 KB submissions a second (266 MB/s)
through one stream, on the same loaded machine, with outcomes verified and without the gateway's signature checks. A
client has a stream for each gateway. The largest single cost in the client was the outcomes' Merkle proofs.

**Attestations** go once in a message, not once in a stream. The client's cache already checks each only once, and
this way neither end keeps state that the other relies on.

## Frames over a WebSocket

**Problem.** The stream was Connect's, over HTTP/2. Behind an HTTP/1.1 proxy nothing could be submitted, and a browser
cannot open such a stream at all. It was also dear: a profile by cause gave the API's own code 0.45 of the gateways'
cores at peak, and the client's 0.43, before their system calls.

| option | for | against |
|---|---|---|
| raw frames on a port of their own | the least code on the hot path; a prototype saved 0.8 to 0.9 cores (not measured here) | no browser, no proxy, a second port and certificate |
| Connect, with a call for each batch where HTTP/2 is missing | no new protocol | two ways to keep working, and none of the cost goes |
| **a WebSocket on the API's port** | one way for Go, Node and browsers, and what proxies already know | a client masks what it sends |

The library was `coder/websocket`, [until a crowd showed its cost](cost-of-a-crowd.md). Its buffers are fixed at 4 KiB, which would be a system call for each 4 KiB that a
client sends, so `frame` puts its own beneath it. Connect's `Stream` stays, as a second carrier of the same code.

A reply gives each attestation once, with one Merkle proof for all its outcomes, and the final header only when it has
changed. Frames are decoded in place, but the gateway then copies each submission out. Otherwise one small submission
could hold a frame of 2 MiB that no window counts.

A browser can set no header and sees no HTTP status. So the API key travels as a subprotocol, and a refusal is a frame
after the upgrade. A proxy that passes no upgrade gets an error that says so, and no fallback, which would be a second
client to keep right. This was tried with Debian's nginx 1.22 under TLS, with and without the upgrade headers.

| one run each, on a busy machine | Connect | WebSocket |
|---|---|---|
| the API's own code in the gateways at peak, in cores | 0.45 | 0.18 |
| the client's own code in the generator | 0.43 | 0.32 |
| the generator's writes for each submission | 0.43 | 0.12 |
| `BenchmarkStream`, both ends and a fake core: allocations for each submission | 36 | 16 |
| its seconds of CPU for 300,000, twice | 6.4, 8.4 | 4.8, 5.4 |

Other parts of the gateway changed between the two runs at peak. The second finalized 5% less, having refused that much
in a stall. The frames and the rebuilt client were not measured apart.

## The client under overload

The client had a credit throttle, three limits on what might wait for a retry, and a budget for resends. It now backs
off for a moment when a gateway says that it is full, and has one kind of retry budget. In a model in which four times the
capacity is offered, the gateway stays busy and is sent under a quarter more than it serves.

- **A pause as long as the retry-after**, 200 ms, came first ("Rebuild the Go client on the WebSocket stream"). At
  25,000 a second that refuses 5,000 for each hiccup, and a run at peak with a stall of 0.5 s lost 9,900. How many of
  those were the pause's doing was not measured.
- **Paying once for all of a request's retries** kept old requests in the places of new ones. A chain that could run
  six tenths of its load served 20% and 33% of what was new, with a median of 1.1 s or more. Paying for each retry gave 0.4 to 0.5 s.
- **A stream's reader used to wait for a slow core**, after each MiB. A flood of 400,000 a second then waited 4 s at the
  median between client and gateway with the new client, and 7.6 s with the old one. The reader now refuses instead.
- **A fixed pause of 40 ms** ("Pause an overloaded gateway for 40 ms, not for its retry-after") was shorter than a flooded
  gateway took to refuse, so it was still sent nearly everything. The pause now lasts four times what the refusal took,
  from 40 ms up to the retry-after, and each refusal extends it.

Each row is one flood of 6 s at 400,000 small submissions a second. The machine had a load of 40 to 80 from other work,
and the gateway was being rebuilt meanwhile. Only the first two rows had the same nodes, and the last one's gateways also
had new bounds on reads. So the rows show a direction, and not what each step gave.

| client | final a second in the flood | served: p50, p99 | sent to gateways, of 2.4 million |
|---|---|---|---|
| the old one | 8,600 | 7.2 s, 11.6 s | not counted |
| rebuilt, with a pause of 40 ms | 15,400 | 3.1 s, 11.3 s | not counted |
| and a reader that never waits | 19,500 | 1.5 s, 11.1 s | about 2 million, with retries |
| and a pause that follows the refusals' delay | 40,100 | 1.3 s, 2.3 s | about 0.7 million |

**Left open.** In the last run over half of what was sent was still refused. None of these ran on a calm machine.

The hand-written lock went with the rebuild: a reply takes the mutex twice, and nothing is verified under it. Sampled
once a second in a flood, the wait for it was mostly under 1 ms, and at most 25 ms.
