# Four regions

**Problem.** With regions 80 ms apart, a hop is 40 ms, and a hot-chain bundle may take 750 ms: under 19 hops with all
processing. Counting them on the first design gave 28 in the worst case, and the simulator agreed.
[docs/scaling.md](../docs/scaling.md#four-regions) has today's figures and the fleets.

## Hops

| step | at first | now | how |
|---|---|---|---|
| client to gateway, and back | 2 | 0 | clients use the gateways of their own region |
| gateway to storage, and on to the leader | 3 | 2 | storage gives its receipts to a near sequencer too, which relays them to all |
| waiting for a proposal, three times | 3 x 0 to 2 | 3 x 0 to 1, mostly an interval | votes ahead of the parent's notarization; terms |
| proposal, notarize, finalize, three times | 9 | 9 | |
| sequencer to executor, three times | 3 | 0 | followers move to a near sequencer |
| report to the leader, twice | 4 | 2 | it enters at the near sequencer, which relays it to all at once |
| executors to the gateway | 1 | 1 | the second of three signatures is always in another region |

That leaves 14 hops and three short waits for a bundle with a deciding leg, and 10 and two for any other. Sending reports
straight to the leader, or votes straight to followers, would save none: the step through a near sequencer stays in its
region.

In the simulator (`TestHopsOfABundleAcrossRegions`; median and slowest in ms, from the gateway):

| design | plain bundle | with a deciding leg |
|---|---|---|
| one view at a time, any sequencer | 796, 979 | 1,111, 1,467 |
| near sequencers | 663, 862 | 1,031, 1,350 |
| and voting ahead, relays to all | 484, 513 | 663, 699 |
| and terms | 471, 517 | 644, 690 |
| and relayed receipts | 438, 488 | 609, 652 |
| and slots that keep their phase when the lead moves | 435, 465 | 610, 640 |

Terms gain less than we guessed, because every second leader is its predecessor's neighbour. We kept them for lost
regions: a dead holder is passed over by the block before, where a dead leader in turn drains the pipeline every seventh
view. [slow-liars.md](slow-liars.md) has what liars can do with them.

Receipts go through a near sequencer, and not to all seven, so that they share the packets of its relays. The gateway
still sends its certificate, so a liar can cost the hop and nothing else. All of this runs only while the round trip to a
quorum exceeds a slot interval. That is TCP's own least round trip, since pings would make a busy machine look far away.

## What the simulator could not show

With 15 hops, real machines gave a hot p99 of 873 ms, a first second of up to 1.8 s, and 2.8 s after a region's return.
We looked at each node's metrics second by second, and at the sockets with `ss`: first on one machine, with a program that
delayed packets between network namespaces, and then on separate ones.

| symptom | cause | change |
|---|---|---|
| the first second | a connection's window starts at 64 KB, whatever is asked after accepting it. A bare stream of 55 KB every 16 ms took up to 121 ms for 40 | the listener asks for the buffer: 42 ms |
| | a client told near gateways from far ones only by pings beside its first requests | it pings three times as it connects |
| | resend timers began at data-centre values | they begin at the measured distance |
| 70 ms more on a link, every 10 s | BBR's probe of the round trip allows four packets in flight. Cubic and Reno showed no such peak | links avoid BBR |
| slow seconds after a pause of the log | followers took it for their sequencer's fault, and scattered over far regions | a silent near sequencer stays subscribed beside the next, and whoever has the next slot first is kept. In the simulator, 1,075 ms fell to 852 |
| a little traffic shed for good after any hiccup | a report's ten slots on the way counted as the chain's lag | gateways allow for them |
| the return | clients went back to a gateway that was seconds behind | it refuses until it has passed a read barrier |
| | a sequencer that was catching up voted to finalize, so it got terms, and could not propose | a term needs a recent vote for a block |
| single chains standing still for a second, with a region lost or returning | a resend alone in its section makes the same section twice. Executors kept one push, and all three fetched the other, from storage nodes that were dead or busy with repairs | both are kept. Fetches without faults fell from 20 a second to none |

**Wrong guess.** We had blamed the return on the gateway alone. It was one cause of three. With the first two
fixed, the p99 after a return was still 893 and 1,546 ms for the two regions; with all three, 768 and 766.

## What remains is the machines

Runs of 17 s, one each unless two are given; hot bundles' median and p99 in ms. The variants were switches in a build that
was not committed.

| | small fleet | 4 cores a sequencer, 8 a gateway |
|---|---|---|
| as built, before both pushes were kept | 698, 790 | 656, 722 and 650, 715 |
| without relayed receipts | 710, 792 | 686, 751 |
| terms twice as long | 698, 777 | 648, 715 |
| 4 relays a slot, not 10 | 694, 786 | |
| both, with terms three and two times as long | 686, 769 | 659, 720 |

On the small fleet the sequencers' machines were 67 to 80% busy and the gateways' 70%, about half of it in the tunnel
that carried and delayed their packets. A bundle passes through such a machine at every hop, and relaying receipts loads
them further, which ate most of the hop that it saves. With room, it saves its 36 ms. Longer terms and fewer relays gained
nothing clear, and longer terms would give a censor more time, so both stay as they were.

## Not built

Executors have since come to [run ahead](running-ahead.md), and proposing a batch before it is certified was [tried](basis.md).

- **Finality after one round of seven votes** would save three. A node that has voted for a block could then no longer
  nullify on a timeout, and would sometimes need a second vote, on which the argument for voting ahead fails. It would
  also stop helping whenever one sequencer is down.
- **Fixed terms with dead leaders' views nullified in advance.** A sequencer that lost its disk could then have nullified
  a view far past the block that lets it sign again, and finalize it in its next life.

## What failed

We first had a node with a lost disk abstain for ten views also after the fallback join. With two such nodes, ten views
timed out in a row while the timeout doubled: 19 of 200 schedules made no progress in 5 s. Now only a join by nonce
abstains, and the first timeout ends it. A vote that was cast ahead and came back from a peer stalled views in the same
way (2 of 200), until such views were given up at once.
