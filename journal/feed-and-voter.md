# Serving followers without holding up a vote

**Status: the feed's work is bounded in each turn. It has no loop of its own, and cannot run on another machine.**

## The problem

A sequencer served each `Follow` and each question in the event in which it came. A link gets 2 ms of a turn, but nothing bounded the sum, and a `Follow` may be owed 256 slices. After a power cut all followers
are behind at once. With 400 chains a sequencer has 170 of them, and a leader's timeout starts at 36 ms. An answer with history encoded up to 4 MB on the loop, and a found slice was decoded only to be encoded again.

## The options

- **A second loop for the feed,** as an earlier study proposed. The feed reads the store's pages, which history, scrubbing and leaps change on the voter's loop, so those would need locks or copies. Each new slot would cost a
  further wakeup on a bundle's way. And in `BenchmarkSlot` at a million a second the feed is under a tenth of the loop, since slices are kept encoded, and the links already hand large writes to other threads. It was not built.
- **A bound on each turn.** New slots still go out at once to those who are up to date. All else shares 256 KB of a turn, oldest first, and a follower that has had its portion queues again. This was built.

## What it gains

In the test, 60 executors that are 100 slots behind ask at one moment for their slices, and for 48 single slots each. The longest turn sent 5,220 slices, and now sends at most 256. All are still served, in order.
No run on real processes has measured it, and the return to the full rate after a power cut of many machines has not been measured again.

**A wrong guess** was that lazy followers could queue too. Each seat of a shared standby then got its slices in messages of its own, and a slot at a million a second sent 1,045 KB in place of 967.

## What is left

A new slot still costs the loop a write for each follower that it concerns. Past some hundred of those, a tier of relays would take that off the voter's machine. Followers verify slices, so a relay needs no trust.
But links join only keys of the registry, and followers listen only to sequencers' seats. So it needs seats for relays, which is a change of the rules, and a choice of source that falls back on the sequencers.

[On separate machines](trains-on-a-fleet.md) at ten times the peak, the feed was 5% of a sequencer's profile. So neither was built.

## The voter's loop

At a million a second, a block's body and slices are now hashed on several threads, as are its reports, and its bundles are counted once in place of twice. In turn with the commit before, `BenchmarkSlot` gave a loop of
8.3, 7.8 and 8.8 ms against 9.9, 11.6 and 9.5, and a leader built in 4.6 to 5.4 against 6.1 to 7.8. **The target of 5 ms is missed.** Before that change, cutting slices took 1.8 ms of 10.5, encoding 1.1, decoding 1.1,
counting bundles 1.3 and the feed 0.9. No part is large, and most of them touch each verdict once more.
