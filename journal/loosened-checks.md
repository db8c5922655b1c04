# The checks that had been loosened

A review of all changes to tests since 0.1.0 found twelve that hid a fault, and seven that it could not judge. Each was read again
against the manual, by somebody who wrote none of them. A check follows the manual, and never the code.

## Those that hid a fault

| check, and the commit that loosened it | today |
|---|---|
| `run_ends`, 9712355 | 2 minutes again. The slow seeds were [a gateway's loop](bugs/early-submission-is-stored-again.md) |
| `progress_returns` while clocks are doubted, 4a641f5 and 46c270d | the [fault is open](bugs/corrected-clocks-are-doubted.md), and so the excuse stays, but only while a sequencer doubts a step forward. Without any, 1 of 800 seeds failed. `TestWorkResumesSoonAfterTheSequencersClocksAreSetRight` is expected to fail for clocks that boot behind |
| `progress_returns` at a hot key, 48c0249 | no excuse: a refused bundle ends within 20 s of the calm |
| `drops_abort_nothing`, 526b076 | no timeout in any run whose only fault is dropped blocks, but of a bundle that queues under the rules of 0.1.0. One of some 570 such seeds had that: ordered before the switch, it got its first yes after 103 slots |
| `true_answers` and `expiry_too_far`, 3c0413c and 08d9999 | no excuse: a valid submission gets no final refusal |
| `refused_no_effect`, df8382e | an expired submission has no outcome, bundle or not |
| the benchmark's lookups, c3ac9fa | one patience for all, but for those of aborted bundles. See below |
| the checker's model of an upgraded exchange, 5d0163c | went with [its fault](bugs/upgraded-market-closes-out.md) |
| isolation's bystanders, 4852c05 | it hid [a fault](bugs/decoding-starves-the-gateway.md), which is fixed for requests, and open for watchers. They still resend on `unavailable` for a minute. See below |
| isolation's shares, f15d0fa | a flooder's neighbours need two thirds again, with [their fault](bugs/one-sender-crowds-out-its-chain.md) fixed. A slow chain still needs a third only with `-timed`, and in simulated time |
| a flood's first waits, 079abf8 and 6032c08 | still 0.9 s, and not 450 ms. The manual says that an open window holds about a second of work, so that a burst waits and is not refused. It is [strict again since](last-sweep-of-version-4.md) |

On two idle cores no bystander resent in any test of isolation. Beside six busy loops they did, by the thousand, when a neighbour kept many long reads open. A gateway rightly says
`unavailable` once nothing has been saved for a second, and a machine that is busy enough brings that about. So a test without the resends would be a timed one, and the cause that we found has a test of its own.
A neighbour that takes the gateway down in another way, for under a minute, would still pass unless the tests run with `-timed`.

Looking up an aborted bundle ran at about 30 a second across regions ([an earlier figure](regions.md)). The client reads the bundle's section from storage to learn its chains, and has at most 16 such reads open
(`logReadsAtOnce`). So the rate is 16 bundles in the time of one read, where each has a section of its own. We looked up 300 such bundles on both their chains, through a proxy that delays, on two busy cores:

| bundles a second, at a round trip of | 160 ms | 320 ms |
|---|---|---|
| as it is | 32 | 21 |
| with 48 reads open | 78 | 54 |
| with the sections already in the client | 85 | 83 |

No lookup failed. It is a bound on one client and no fault, and the manual promises no rate. One patience for all would ask for a rate, so each such lookup keeps a minute of its own.

## The unclear ones

| change | verdict |
|---|---|
| 55bd0a5, easier traffic for `drops_abort_nothing` | it hid timeouts. They fail a run again, whatever the traffic. Only `conflict` needs traffic without queues, since the manual allows it in one |
| a83da21, any `no_hold` in a dry run | too loose. It is required of a contended leg that needs more than counters, and forbidden for any other, in aborts too |
| e6c1626, events and read times across the upgrade | as strict as a client can be. A leg keeps the rules of its yes, and no answer shows that slot. So work that was ordered before the switch and ends after it has either no events or exactly the model's. Until the last node is upgraded, a reading may come from 0.1.0 |
| 1bb9129, 5d07a4c and 079abf8, narrowed waits | as strict. The manual says about 250 ms of queue, and the test's pipe adds its own latency |
| 079abf8, gateways' shares of a flooded chain | no promise is behind it. The manual gives equal shares to the callers of one gateway |
| eefbb0b, `status` right within a minute | it hid [a fault](bugs/status-calls-well-nodes-silent.md), which is fixed. The first try is now asserted in simulated time. On real processes it would be a timed test, so the minute stays there |
| 106bc56, at most 8 takeovers | as strict. Rests that double from 0.1 s allow just 8 in the test's 15 s |

The test of old networks skipped "goes on" if the machine's clock was behind the fixture's. It goes on, as we saw with a clock that was 400 days behind.

## Loosened since that review

| check | it passed | it passes |
|---|---|---|
| an early `conflict` | on the executor's own detail text | if its detail is one of the manual's three, and the histories allow for just that reason. See below |
| `abort_inferred` | until the whole upgrade had ended | in a call that began before its own gateway's old process ended |
| `migrating` | on the guest at any slot, and on an exchange for a deadline past its first answer | from the switch until the chain's first answer |
| a block of retired sequencers | for ever after any hand-over | if the gateway had yet to learn of the hand-over when it sent the answer |
| signatures of replaced executors | for ever after | for an ending, if the gateway knew other executors when it sent it. For a read or lookup, when it got the question |
| any refused answer in a storm of over a minute | always | only a stale header |
| a commit by the log | as unknown | as a commit, with the silent chains' own outcomes from the end of the run |

A wrong guess: we once excused replaced executors in any ending, if its gateway had first got the submission before the change (396450d), even in an
earlier life. We took it that a gateway may gather signatures, learn of the change, and then answer. That was [a fault](bugs/outcome-told-with-a-replaced-key.md).

### Loosened when a fix failed them

| check, and the commit that loosened it | today |
|---|---|
| `TestBadSubmissionsHarmNoOther`, two slots for one, e39d38b | one slot again. The refusal's barrier [waited for a slot](bugs/gateway-behind-refuses-for-good.md) |
| `TestAGatewayThatIsCutOffGivesNoFinalRefusal`, 1 s for none, e39d38b | one round trip, 1 ms. See below |
| `TestIDsOfTheLongestLifetimeNeedNoFurtherMemory`, only honest gateways, 9a7c75c | as it was, and expected to fail as it was: [the fault is open](bugs/remembered-ids.md). The model of honest gateways has a name of its own |
| a hand-over in the turn of an ending, 696a9d2 | no excuse, nor for replaced executors. [The gateway is fixed](bugs/outcome-told-with-a-replaced-key.md) |
| `TestAProgramNeedsTheVersionsThatItsChainHasRun`, replaced in 97fc4c8 | back word for word, and it passes. It has a network of version 3 alone. Its successor stays for those that were upgraded |

The wait of none was wrong by the manual. It was for the test's last step, a true `expiry_too_far` after the gateway is back. The manual allows that code only once the
sequencers have shown that the gateway has the newest slot. One that answers in no time cannot tell that it has not just been cut off again, which
`TestAGatewayThatHasJustBeenCutOffGivesNoFinalRefusal` forbids. The steps in which it is cut off were never loosened.

### An early `conflict`

5bb444f took the histories in place of the detail, and so was partly looser than before: any text passed, even "waited too long", if some reason was possible. A later call
on unrelated keys was reason enough, and 55f5182 gave that excuse to more legs, without a test. The checker now needs both, for the same reason:

| detail | history |
|---|---|
| a missed report | it is a bundle, and no commit shows that the chain's reports were being taken |
| a further key | a later call of its signer on that chain may share a key with it; or those calls name over 1,024; or there is such a call, and an upgrade while it was open |
| an upgrade | one of that chain while it was open, and a later call of its signer |

The checker of 450da15 allowed none. All three came with version 3 of the rules, and the manual lists them. So none passes in a slot of older rules, and the switch
of the rules, which had passed for an upgrade of the application, does not.

Since 5c0a072 any passed call can end for a further key, so the check no longer asks that it be a deciding or contended chain's leg. The manual lacked that, and the details.

Still loose: two calls of a signer that both move funds count as sharing a key, since either may use her balance. Whether that lacked room depends on holds, which no record shows.

## A sender's order

Neither checker held legs to [their sender's order](bugs/own-order.md). Both do, by the manual's first rule: of two committed calls of a
signer, where one writes or counts on a key that the other reads or writes, the earlier in the log commits first. They know the keys from the
calls' steps and from the model, and nothing of holds. The other rules are about what a waiting call might do, which a record does not show.

On real processes the new check found, in its second run, a later order that overtook its signer's bundle on the contended exchange. That route was
still open then.

## The old losses

The storm of disk faults had failed and hung reads, writes and syncs, and old disks beside archives. But it keeps to the fault model at each
moment, and the old losses needed several disks to fail in turn while each said that it was ready. `losses_test.go` does that, and
`plant/losses.toml` puts four mistakes back: an old disk overwrites the archive, a lost archive counts as held, a first folder is ready, and a
wiped node is ready before its old receipts are decided. Each fails its test. A fifth, a wiped node that calls itself rebuilt, was not caught:
it rebuilds so little within the wait for its old receipts. The losses in a sequencer's registry file and index, and in the catalog, are not planted.

## What we ran

| what | result |
|---|---|
| about 3,600 runs of the fast build, at several commits | beside the failures above, two in which a restarted storage node was not ready within 20 s. Both have a batch life of over 15 s, for which it may have to wait. We did not confirm that cause, and the check has no excuse for it |
| the checker, on four fresh seeds | the two after the fix of a sender's order pass. The rules for an upgrade from 0.1.0 and for a migration have run only on doctored records |
| all planted bugs, without the benchmark | each still applies. `value-out-of-bounds` was missed in 500 seeds at one commit, and caught by 1 of 200 at a later one. The rest were caught |
