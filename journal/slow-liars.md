# Liars that slow the log across regions

**Problem.** About 1 seed in 10,000 missed the simulator's 20 s for progress, nearly all across regions. We read the
votes of four of them, and found three causes.

- One view that a liar spoilt switched votes ahead off for as long as all terms take to come round: 11 s at a round trip
  of 160 ms. The liar's penalty was over by then, and each good view of its own shortened it, so it did the same again.
- A holder that sends one block for each round trip was never late, since lateness counted from the start of the view.
  No seed did this; we saw it in the code.
- With clocks 360 ms apart, each block of a fast leader waited for the slow voters. That needs no regions: a script with
  one member down had 12 slots in 2 s, where 200 were due.

## What we chose

**Blame, and the better of holder and deputy** (since replaced by [a lead that lasts](lasting-leader.md)). Passing over a holder costs nothing, so
it can be done on little evidence and for long. Skipping a leader in turn costs a view, and keeps its short penalties.

**A spoilt view stops votes ahead only for the views that it can have spent.** From the (f + 2)-th spoilt view on the
pause doubles, up to a round of terms, so that progress never depends on blaming the right member.

**A fast leader dates its blocks back** (`clock.go`), once a voter has complained and by as much as the quorum was
late. The script has 201 slots in 2 s.

## Measured

Seven sequencers in four regions 80 ms apart, slots of 10 ms, in simulated time, with the liars of
`TestLiarsAcrossRegionsSlowTheLogOnlyAtFirst`. Slots in the first, second and eighth 4 s of lying; 340 without liars.
Seats 2 and 5 are holder and deputy of one term.

| liars, seats | before | 5a98bf7 | a4d9bd0 | 7977fde | kept |
|---|---|---|---|---|---|
| show too few, 0 and 1 | 75, 107, 79 | 74, 46, 330 | 74, 46, 331 | 179, 331, 331 | 179, 331, 331 |
| show too few, 2 and 5 | 72, 30, 202 | 186, 268, 262 | 186, 268, 262 | 231, 280, 280 | 242, 280, 280 |
| twins, 2 and 5 | 61, 73, 312 (41 just before) | 106, 340, 338 | 106, 340, 338 | 126, 251, 324 | 126, 251, 324 |
| dawdle, 2 and 5 | 142, 138, 138 | 208, 274, 271 | 168, 248, 271 | 168, 248, 271 | 168, 248, 271 |
| frame the next leader, 1 and 3 | 136, 42, 32 | 155, 319, 320 | 155, 319, 320 | 155, 319, 320 | 155, 319, 320 |
| frame the next leader, 2 and 5 | 57, 48, 52 | 132, 82, **128** | 132, 82, 297 | 132, 79, **62** | 132, 96, 292 |

With the kept rules, each of the 20 pairs of lie and seats that we tried had about 260 slots or more in every 4 s from
the twelfth second on. In the last two columns the liars that show too few
vote once a term, since by then a member that never votes got no terms.

What went wrong on the way:

- 5a98bf7 let leaders in turn stand in only if holder and deputy were both among the f worst. Two framers got two honest
  members blamed with them, and took turns at not being among the worst.
- a4d9bd0 blamed the leader before for any failed first view of a run, so a liar's honest deputy could have more blame than
  the liar. It also went straight to the longest pause after f + 1 spoilt views, by when the liars had been passed over.
- 7977fde blamed leaders of spent views in which only they had voted. But an honest leader whose vote is spent proposes
  nothing.
- We guessed that a member could defend itself, by never again voting ahead on a leader that had shown it a rival block.
  It then proposed too late and was blamed for that, and two of five pairs of framers stayed under 100. We dropped it
  without a commit.
- The member with the slowest clock took its wait for its own block for a complaint, and dated its blocks back further.

In the whole simulator we forced seeds across regions, mostly with round trips of 160 ms, each with a lying sequencer
and hashes for signatures. By the odds of the draws, about 1 ordinary seed in 100 is like them.

| | seeds | failed |
|---|---|---|
| before | 800 | 3 |
| a4d9bd0, with the changes of the next hour | 4,772 | 2 |
| kept, at 0ff1ae3 | 18,341 | 2 |

Both that are left have two pairs of twins, a round trip of 160 ms and a storm of a few seconds. The log goes on, at 6 to
9 slots a second, but the blame has not settled after 20 s: the member whose votes we read had seen each liar spoil
several views, and still be given the lead. We think that members disagree on whom to blame, since each sees other
blocks. They share no blame with each other.

## Not built

| option | why not |
|---|---|
| ban a member that signed two blocks | a liar that shows one block to too few signs nothing wrong |
| a third candidate for each term | two liars could then hold six terms in a row, and censor reports past their age |
| nullify the spent views all at once | a member that lost its disk could nullify past the block that lets it sign again ([regions.md](regions.md)) |
| vote for an early block once f + 1 others have | the rule that nobody votes ahead of its own clock is worth more |
| all members exchange their clocks, and leaders take the (f + 1)-th slowest | when liars do not vote, the quorum needs the very slowest |

A liar still costs a timeout and a depth of views, some 2.5 s at 160 ms, until it is blamed, and again after ten quiet
minutes. Blame is not stored, so a restarted member has to learn it anew.
