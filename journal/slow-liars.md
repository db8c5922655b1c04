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

**Blame, and the better of holder and deputy** (`internal/consensus/terms.go`). Passing over a holder costs nothing, so
it can be done on little evidence and for long. Skipping a leader in turn costs a view, and keeps its short penalties.

**A spoilt view stops votes ahead only for the views that it can have spent.** The long pause stays as the last resort,
after f + 1 spoilt views in one round of terms, so that progress never depends on blaming the right member.

**A fast leader dates its blocks back** (`clock.go`), once a voter has complained and by as much as the quorum was
late. The script has 201 slots in 2 s.

## Measured

Seven sequencers in four regions 80 ms apart, slots of 10 ms, in simulated time, with the liars of
`TestLiarsAcrossRegionsSlowTheLogOnlyAtFirst`. Slots in the first, second and eighth 4 s of lying; 340 without liars.
Seats 2 and 5 are holder and deputy of one term.

| liars, seats | before | both among the f worst (5a98bf7) | both blamed twice (kept) |
|---|---|---|---|
| show too few, 0 and 1 | 75, 107, 79 | 74, 46, 330 | 74, 46, 331 |
| show too few, 2 and 5 | 72, 30, 202 | 186, 268, 262 | 186, 268, 262 |
| twins, 2 and 5 | 61, 73, 312 (41 just before) | 106, 340, 338 | 106, 340, 338 |
| dawdle, 1 and 3 | 149, 138, 135 | 215, 319, 319 | 215, 319, 319 |
| dawdle, 2 and 5 | 142, 138, 138 | 208, 274, 271 | 168, 248, 271 |
| frame the next leader, 1 and 3 | 136, 42, 32 | 155, 319, 320 | 155, 319, 320 |
| frame the next leader, 2 and 5 | 57, 48, 52 | 132, 82, **128** | 132, 82, 297 |

The last two columns differ in when leaders in turn stand in for a term. Two framers got two honest members blamed with
them, and took turns at not being among the two worst. The worst of all 24 cases tried with the kept rule was two
framers in seats 3 and 6: slow for 24 s, and 238 slots from then on.

In the whole simulator we forced 800 seeds across regions, mostly with round trips of 160 ms, each with a lying
sequencer and hashes for signatures:

| | failed | seeds with a wait of 10 s or more | of 15 s or more |
|---|---|---|---|
| before | 3 | 58 | 10 |
| after | 0 | 21 | 0 |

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
