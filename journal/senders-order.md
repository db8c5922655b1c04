# A sender's order is signed

**The problem.** One goroutine set a price 600 times while both gateways were frozen for 3 s. At da203992 up to 237 calls ran after later ones, all were told
"committed", and once the price ended at 389. The order of sending was in no signed byte. The clients and the gateway each tried to keep it,
[each fix](bugs/clients-reorder-a-sender.md) [left a case](bugs/call-passes-a-parked-or-large-one.md), and a lying gateway could reorder at will.

**The decision.** A leg's signature covers a lane and a number. A chain aborts a lower number than it has placed as `overtaken`.
[The formats](formats-of-version-4.md) has the bytes and their cost, which is 1.6% of a leg's checks.

## The rule

These options were reasoned through, and only the last was built.

| rule | what speaks against it |
|---|---|
| A leg names the id that it must follow | One lost call aborts all behind it, which must be signed anew, by co-signers too. If the second aborts for lack of the first, the third runs, and then the first |
| A leg has the next number, like a nonce | The same aborts, or a queue on the chain. Two clients of one key collide |
| **Any higher number, in a random lane** | It cannot say that a call needs the one before it |

| attack | test |
|---|---|
| A call is refused or lost | `TestACallThatIsLostHoldsUpNoLaterOne` |
| The second aborts for lack of the first, which then comes | `TestACallThatAbortsStillOvertakes` |
| A later call expires first | `TestAMarkOutlastsTheCallsThatItOvertakes`, `TestMarksAreForgotten` |
| A gateway reorders | `TestAGatewayThatReordersCanAbortACallButNeverRunItLate`, on every log of four calls; the simulator's `order_of_sending`; the checker |
| A bundle is overtaken on one chain | `TestABundleThatIsOvertakenOnOneChainAbortsWhole` |
| A call runs though the one before it has not | That is allowed, as the first test shows |
| A co-signer is offered its own lane with the highest number | `TestACosignerCannotBeMadeToOvertakeItsOwnCalls`. The first TypeScript client would have signed that |

**Expiries.** The first plan had a client begin a new lane whenever an expiry would fall. That silently drops the order of calls that are built in one order and sent in
another. So a chain keeps a number for at least 70 s, and clients keep their lane. That left a wrong answer, shown on processes in Go, TypeScript and the command line: a call
with a life of five minutes was given up, the next one committed, and 75 s later the first committed too.

| way to close it | what speaks against it |
|---|---|
| Keep every number for a lifetime | About nine times the memory for them (computed) |
| Keep only each lane's last number that long | A chain could take only about 25,000 new senders a second (computed) |
| A position is good for only 70 s | A user who is slow at a wallet's prompt gets an abort |
| Hold later calls until the long-lived one has ended | A lost call stops its sender for ten minutes |
| **The later call's number has a bit that says "keep me for a lifetime"** | Clients must count their open long-lived calls by signer |

Only the client knows that such a call is open, and it sets the bit just until that one's outcome. So usual traffic takes no more memory. A lasting number uses the room of far expiries.
Without room its call aborts as `busy`. Skipping it would close the cohort of short-lived bundles.

## When a submission gets its position

A client with the key signs as it sends, in one lane for all its signers. Bytes that the program takes first must not change afterwards, and nobody knows when they will be sent.
They borrow a lane of their signer, which nothing else uses until they are sent. A wallet, a passkey and `SignWith` do the same, so they need one prompt.

| rejected for outside signers | why |
|---|---|
| No position | It was the first version. A call that a user had given up could run after her next |
| The client's next position, when the prompt opens | A user who confirms two prompts in the other order would get an abort |
| A position also for parsed or salted submissions | A server that builds the draft again to add the signature would come to another challenge |

## What lanes do not replace

A design review expected to delete some 1,200 lines that keep the order. That guess was wrong: lanes turn a late run into an abort, and a pause must not cost hundreds of aborts.
We took each part out by itself. No call ran late in the runs on processes.

| `pause-reorders-a-sender`: calls of 600 that committed in three rounds, with a pause of 3 s in | with the Go client's lines | without them |
|---|---|---|
| both gateways | 600, 600, 600 | 479, 600, 577 |
| one gateway | 600, 600, 600 | 600, 600, 600 |
| all sequencers | 600, 600, 600 | 273, 348, 358 |
| all executors | 540, 600, 600 | 255, 259, 251 |

The calls that did not commit behind paused executors were not overtaken. In four further rounds, 0 to 20 of 600 ended with the refusal `chain_lagging`, since gateways shed a chain
that is behind and clients give up after `RetryFor`, which is as long as the pause.

Without `gateway/pending/order.go`, and with no fault at all, 272 of a sender's 1,000 calls were overtaken on a simulated network. A quarter of them were large, and so took the
batcher's other lane. With it, such a stream all commits in order.

So both stay, but a mistake in them now costs an abort and no wrong answer. What went is the gateway's guess whether a call that seems dated ahead really is: a barrier, two fields of each
submission and a second review. Clients give such calls no position, so one that has a position simply keeps its place. The price is that calls without a position can change places at a
gateway whose newest slot is seconds old. [The gateway's own pause](pauses-and-floods-at-a-gateway.md) needed a fix of its own.

## A fault must cost only time

`hot-chain-lags.toml` aborted 31 to 102 valid calls in a run as `overtaken`. Our guess was that a gateway refuses one call and takes the next. A trace of the client, on a third of that load, showed that
this was only the last step. A call waited in a gateway's queue for its slow chain, the client took 400 ms of that for a loss, and it sent the call through a second gateway. From then on the call might be ordered, so the
client had to pursue it, long after its sender's later calls had passed it.

| change, each with those above | overtaken, in runs of 176,000 |
|---|---|
| none | 31, 14 |
| a gateway says that a call waits, and the client leaves it there; a call names those that it follows, and is sent back if one was refused | 6, 22 |
| a copy for a chosen gateway waits for earlier calls, also when its original was refused | 13, 1, 2 |

The last two runs were traced. All three aborts were the benchmark's own copies of calls that had ended with a refusal, sent after later calls. Those must abort. The run with 13 was not traced, nor was one of the whole
workload, cut to 18 s on 32 cores, which had 8 beside 33,858 refusals. In `full-small.toml` none was overtaken in five runs without refusals, and 9 in the one with them.

| rejected | why |
|---|---|
| the gateway refuses a lane's higher numbers for a while after a refusal | it cannot know whether the client has given the first up, so it needs a timer, and refuses calls that should pass |
| a call is sent back unless the one before it is still open | far from the gateway, that one is often final by then |
| the followers get the first one's refusal | a call on a healthy chain would be told that another chain lags |
| say "waiting" only if the chain lags | this was built. Past capacity clients then still sent copies, which added to the load |

Lanes are no longer lent. [The rebuilt order](order-as-one-state-machine.md) says what took their place.
