# Four regions

**Problem.** With regions 80 ms apart, a hop is 40 ms, and a hot-chain bundle may take 750 ms: under 19 hops with all
processing. Counting them on the first design gave 28 in the worst case, and the simulator agreed.
[docs/operate/scaling.md](../docs/operate/scaling.md#four-regions) has today's figures. Up to [the last runs](#every-run-with-packets-of-1500-bytes), this is the design of release 0.1.0,
measured with packets of 60 KB.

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

## Every run with packets of 1,500 bytes

43 virtual machines, as in [docs/operate/scaling.md](../docs/operate/scaling.md#four-regions), whose default was BBR. Builds:

- A is "Record running ahead on real processes across regions".
- B is "Ask storage less often when its answers are slow", with the change of C.
- C is "Spread large messages that a far link's window has no room for".
- D is C with the change of "Have gateways' far links to the first chains ready for a sudden load".

Runs marked * had 2 million users, and the others 200,000. Times are median and p99 in ms. Every valid bundle committed unless a row says otherwise.

| build | gateways | load | condition | bundles | hot | transactions | worst 5 s |
|---|---|---|---|---|---|---|---|
| 0.1.0 | 8 | peak, 15 s* | | 482, 743 | 657, 854 | 292, 509 | 849 |
| A | 8 | peak, 15 s* | | 401, 590 | 489, 689 | 294, 475 | 686 |
| B | 4 | peak, 15 s | | 398, 593 | 482, 680 | 294, 453 | 670 |
| C | 4 | peak, 60 s* | 2.8% refused: see below | 419 | 539 | 305 | |
| C | 8 | peak, 60 s* | | 387, 517 | 474, 555 | 283, 395 | 799 |
| C | 8 | peak, 60 s* | † | 386, 516 | 474, 533 | 283, 396 | 676 |
| D | 8 | peak, 15 s | | 388, 529 | 478, 558 | 284, 398 | 552 |
| D | 8 | peak, 60 s* | | 388, 521 | 478, 533 | 284, 396 | 543 |
| D | 8 | peak, 60 s* | | 392, 531 | 485, 545 | 287, 402 | 545 |
| 0.1.0 | 8 | 3,000 | 0.1% loss | 693, 1,370 | 867, 1,446 | 375, 934 | 1,428 |
| A | 8 | 3,000 | 0.1% loss | 380, 505 | 469, 514 | 277, 368 | 510 |
| C | 4 | 3,000 | 0.1% loss | 376, 500 | 465, 508 | 274, 366 | 505 |
| C | 4 | 3,000 | 0.1% loss | 375, 496 | 461, 504 | 273, 360 | 502 |
| B | 8 | peak, 15 s | 0.1% loss | 404, 746 | 497, 861 | 295, 574 | 857 |
| 0.1.0 | 4 | 3,000 | 1% loss: 21% committed, and the log stood for 13 s | | | | |
| C | 4 | 3,000 | 1% loss | 399, 581 | 480, 609 | 281, 415 | 600 |
| C | 4 | 3,000 | 1% loss | 402, 607 | 480, 682 | 284, 425 | 681 |
| C | 4 | 3,000 | 1% loss | 403, 601 | 483, 636 | 285, 419 | 630 |
| 0.1.0 | 8 | peak, 16 s | a region lost, its clients moving | 513, 1,111 | 672, 1,244 | 304, 821 | 1,357 |
| A | 8 | peak, 16 s | the same; 1% refused † | 466, 4,170 | 513 | 324, 3,445 | |
| B | 8 | peak, 16 s | the same | 420, 1,080 | 494, 1,129 | 303, 930 | 1,226 |
| C | 8 | peak, 16 s | a region lost, no clients in it | 398, 1,013 | 488, 1,035 | 292, 627 | 1,203, from the first 3 s, before the cut |
| D | 8 | peak, 16 s | the same | 394, 714 | 483, 817 | 289, 464 | 827 |
| A | 8 | peak, 16 s | three leaders killed † | 396, 748 | 483, 801 | 289, 538 | 770 |
| C | 4 | peak, 16 s | two leaders killed | 399, 677 | 483, 765 | 291, 528 | 762 |
| D | 4 | 3,000 | 27 Mbit/s between each two regions: 37% committed, after 23 s at the median, and the log stood for 11 s. The cause is unknown | | | | |

† We started the next network before this run's checks had ended, so they failed and say nothing. The other runs passed theirs.
Most looked up only 10 aborted bundles, since 445 seemed to take 20 s across regions.

A lost region had two sequencers, and was cut off for 8 or 11 s. The lead comes to it about once a second, so the cut was not timed to a term.
A leader was killed as soon as its metrics said that it led.

- **A window that is too small is as bad as a loss.** With a region lost, the other gateways take a third more, and need all nine
  storage nodes. Storing then had a p99 of 1,078 ms, while each link had 15 idle connections. With large messages spread over them, it had 109.
- **The first second.** We guessed that spreading would cure it too, and its slowest bundle stayed at 770 to 907 ms. Sections for the busiest
  chains had no connections to spread over. With those dialled ahead it was 613 to 670.
- **Four gateways** each sent about 650 Mbit/s by the sizing rule. From the 12th second one's host took over a core from it, it lost packets, and
  it stayed slow for half a minute. With eight that did not happen.
- **What is left when a region is lost** is the clients': their part had a p99 of 609 ms, and no stage in the nodes had over 213.

## The last runs

The same machines with 8 gateways, in two sittings. Builds:

- E has outcomes [signed ahead](running-ahead.md#releasing-outcomes), the cure for [thin lines](lossy-links.md#a-line-that-is-too-thin), and a client that reorders once, as it moves.
- F is "Move sooner and more cheaply to a far gateway".
- G is F with "Have far executors dial storage before they need it".

| build | load | condition | bundles | hot | transactions | worst 5 s |
|---|---|---|---|---|---|---|
| 0.1.0 | peak, 15 s | | 503, 990 | 683, 1,143 | 300, 731 | 1,139 |
| E | peak, 15 s | | 371, 509 | 457, 530 | 259, 377 | 523 |
| E | peak, 12 s | | 367, 523 | 449, 569 | 255, 375 | 552 |
| E | peak, 16 s | a region lost, and back after 8 s | 433, 1,043 | 492, 1,192 | 297, 859 | 1,175 |
| E | peak, 15 s | 0.1% loss | 396, 565 | 482, 596 | 272, 398 | 591 |
| 0.1.0 | 3,000 | 0.1% loss: 71% committed, and the log stood for 6 s | | | | |
| E | 3,000 | 1% loss | 375, 540 | 464, 579 | 253, 375 | 564 |
| F ‡ | peak, 14 s | a region lost; 1.1% refused | 455 | 529 | 320 | |
| F ‡ | peak, 60 s* | 0.4% refused | 377, 654 | 463, 722 | 263, 545 | |
| F | peak, 15 s | | 372, 527 | 463, 560 | 261, 387 | 543 |
| F | peak, 60 s* | | 357, 496 | 448, 513 | 251, 362 | 614 |
| G | peak, 60 s* | | 363, 508 | 451, 531 | 253, 376 | 528 |
| G | peak, 60 s* | | 352, 488 | 441, 502 | 247, 360 | 498 |
| 0.1.0 | peak, 20 s | | 484, 731 | 656, 829 | 292, 515 | 838 |
| F | peak, 13 s | a region lost | 403, 1,677 | 480, 1,871 | 275, 1,283 | 1,887 |
| F | peak, 12 s | the same | 376, 819 | 458, 804 | 260, 759 | 1,005 |
| G | peak, 11 s | the same | 413, 818 | 493, 900 | 285, 753 | 883 |
| G | peak, 11 s | the same | 385, 1,081 | 463, 1,252 | 263, 866 | 1,203 |
| G | peak, 11 s | the same | 408, 805 | 488, 862 | 280, 776 | 858 |
| 0.1.0 | peak, 11 s | the same | 552, 1,260 | 909, 1,513 | 322, 1,069 | 1,432 |
| G | peak, 15 s | five leaders killed | 375, 679 | 459, 722 | 255, 500 | 714 |
| G | 3,000 | 0.1% loss | 357, 495; 352, 487; 343, 477 | 515; 506; 490 | 347; 340; 331 | 502; 493; 482 |
| G | 3,000 | 1% loss | 370, 548; 379, 775; 377, 630 | 570; 802; 715 | 368; 514; 424 | 553; 852; 691 |
| 0.1.0 | 3,000 | 1% loss: 25% committed, and the log stood for 9 s | | | | |

‡ The hosts took up to a third of the CPU time of some machines, of which we then replaced three. This minute's checks ran out of
patience while looking up its 1,852 aborted bundles, at about 30 a second. So did our own limit in the next, which gave no result.
From F's run of 60 s on, the checks looked up 100 of them. With that, all later runs of F and G passed. Except for E, a lost region stayed away
until the load had ended.

**A lost region**, traced bundle by bundle with `FREEZE=4 scripts/regions network 0 3000`, had five causes. The first three, with
larger blocks, took that run's p99 from 829 to 646 ms.

| cause | change |
|---|---|
| the region's second sequencer had voted ahead, so it did not count as silent, and cost a second timeout | one that is not heard after a nullified view is skipped, and gets no term |
| the client sent its backlog in frames of 512 KB, and a gateway acts only on whole ones | 12 KB for a far gateway |
| bundles waited in the socket behind transactions | the backlog stays in the client, which sends bundles first |
| a resend that had been ordered was ordered again to learn its outcome | it is marked, and the gateway asks the chains at once |
| chains that moved to another gateway got their pushes late, over idle links, and then had to dial storage | far executors dial it at the start |

What is left is idle connections' windows: one run in three still had chains that stood for half a second. Keeping them warm would
take padding as large as the load.

**What is not hops.** The median transaction takes 250 ms for 5 hops. 9 go to the seal, 7 to storing, 7 to the sequencers' two syncs
and 8 to the way to the client and back. We take the other 19 to be the tunnel and the seal's margin. A deciding leg adds 200 for 4 hops. The
tail is a move of the lead, and the p99 of transactions is those that wait for a deciding leg.

## Not built

Executors have since come to [run ahead](running-ahead.md), and proposing a batch before it is certified was [tried](basis.md).

- **A leader that stays until a voter objects** would take the move of the lead out of the tail, about 25 ms. Voters would have to tell
  a censor from a leader that a lying gateway has left out, and a wrong judgement costs a timeout.
- **Votes that do not wait for the disk.** A vote to finalize that is lost in a power cut may be followed by one to nullify. A vote to
  notarize shares its sync with the block, which must survive once others build on it. Blocks are already shown before that sync.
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

## The figures of release 450da15

Round trips between regions were 80 ms, and packets had 1,500 bytes. Sequencers were spread as 2, 2, 2 and 1, on virtual machines
of 4 cores. Each region had 3 storage machines of 3 cores, 3 executor machines of 5, 2 gateways of 8 and a generator. A chain's
replicas were in three regions. The tunnel between the machines adds 2 to 4 ms to each hop at peak.

Each figure is one run from an idle network. The first three rows are `peak.toml` whole, but cut to 20 s for release 0.1.0. The
others have its traffic for 10 to 15 s, with 200,000 users. Every valid bundle committed unless a cell says otherwise. The 29% and the
565 are from an earlier set of such machines. [The last runs](#the-last-runs) has all runs, also those on machines whose hosts were overloaded, which were much slower.

| p99, in ms | release 0.1.0 | 450da15 | target | goal |
|---|---|---|---|---|
| bundles | 731 | 496, 508, 488 | 520 | 450 |
| those on the hot chain | 829 | 513, 531, 502 | 530 | 450 |
| transactions | 515 | 362, 376, 360 | 400 | 300 |
| bundles at 3,000 a second, with 0.1% of packets lost | 29% fail | 495, 487, 477 | 600 | |
| at peak, with 0.1% lost | | 565 | | 600 |
| at 3,000 a second, with 1% lost | 75% fail | 548, 775, 630 | 1,200 | 800 |
| their worst 5 s at peak, while a region with 2 sequencers is cut off and its clients move to others | 1,432 | 883, 1,203, 858 | 900 | 700 |

The median bundle at peak takes about 355 ms, and the median transaction 250. Five leaders that were killed in one run at peak
aborted no valid bundle. When a region is lost, its clients and the other gateways turn to idle connections, which take some
round trips to reach their rate. That made one of three runs miss the target.
