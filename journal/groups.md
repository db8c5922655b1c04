# Many legs on one held key

**Problem.** In `cross-trades.toml` about 120 bundles a second hold the busiest book of the second exchange, each for a
round of three or four slots. That is eight or more a round, and one at a time most of them abort.

A **group** lets legs hold a key together if each succeeds in every order in which they could commit. Their verdicts
stay unconditional, so no other chain needs to know. What limits a group is the cost of that trial, which is on the
path to the chain's report.

| trial | runs for n legs | largest group | commit |
|---|---|---|---|
| none | | 1 | `fbd0288` |
| every order | e × n! | 4 | `779e416` |
| every set of legs, unless two orders leave different values | n × 2^(n-1), again for each leg that joins | 8 | `8f1f1c7` |
| each leg once for each state of the keys that they contest, kept through the slot (kept) | states × n | 12 | `1ac268c` |

## In the model

`TestCrossTradesLeaveRoomForPlainOrders` steps the real rules and applications through that traffic, with rounds of four
slots. These are 500 slots of it. With 600 submissions a slot it stands for a busy machine, whose slots are longer.

| trial | 400 a slot: cross trades committed; all runs on that chain | 600 a slot |
|---|---|---|
| by sets, 4 legs | 88.6%; 34,000 | 74.2%; 56,000 |
| by sets, 6 | 96.3%; 69,000 | 82.7%; 104,000 |
| by sets, 8 | 100%; 212,000 | 90.0%; 315,000 |
| by states, 12 | 100%; 145,000 | 97%; 284,000 |

A naive twin that runs every order checks the trial on random scripts, and the random schedules check it against a
serial run.

## On processes

`cross-trades.toml` for 12 s at full size. The machine had other work, which the p99 to saved shows. Runs between
two blank rows were made in turn, and those by sets let 24 legs wait. No transaction failed in any.

| trial | aborted as `busy`, of 59,000 | those aborts' p99 (ms) | bundles' p99 | orders on the held books, p99 | saved p99 | executors' cores |
|---|---|---|---|---|---|---|
| every order | 500 | 157 | 449 | 261 | 96 | 11.1 |
| by sets, with the maker's old rule (below) | 681 | 269 | never | 473 | 112 | 11.6 |
| by sets | 270 | 154 | 675 | 299 | 89 | 11.4 |
| | | | | | | |
| by states | 0 | | 202 | 194 | 70 | 10.5 |
| every order | 311 | 131 | 287 | 202 | 80 | 10.6 |
| | | | | | | |
| by states | 0 | | 226 | 217 | 71 | 10.5 |
| every order | 486 | 189 | 392 | 239 | 95 | 10.6 |

Both pairs happened to give the kept design the calmer machine. On a calm one the first trial had aborted 55, with a
saved p99 of 65 ms. `peak.toml` forms next to no groups, and showed no loss: a bundle p99 of 104 ms against 126, in one
pair of 8 s.

The whole 30 s, with the nodes on 21.9 cores and a saved p99 of 81 ms, aborted 12 of 147,000 valid bundles, within 102 ms.
Orders on the held books had a p99 of 247 ms.

Many of those orders waited twice: for the hold, and then for the report of a deciding leg that had waited with them and
run first. Such legs now run after the transactions. In the model that takes the orders' p50 from 4 slots to 2. In one
pair of 12 s runs their p50 fell from 101 to 69 ms and their p99 from 226 to 159, though the saved p99 also fell, from 86 to 71.

**A wrong guess.** The model counts slots and not CPU time, and there the trial by sets was enough. On processes it
lost, probably since its time made rounds longer, and longer rounds bring more legs. So a slot now has a budget of fuel for all its
trials, about 2,000 runs of a trade. Legs past it wait for the next round.

**The application matters.** A maker's position used to pay out its surplus only when it shrank, so its cash showed the
order of its fills. Paying out at every fill (`6afdc8b`) took the trial by sets from 408,000 runs to 249,000. Where
every order leaves another state, the budget allows about six legs (worked out, not measured).

## Considered, and not built

- **Verdicts that depend on an earlier bundle.** With one order there is nothing to try. But only the two exchanges
  see the earlier bundle, so a lying decider could make a third chain commit what the held one cannot.
- **An application's own promise** that a leg cannot fail, backed by counters of the book's depth. Every order would pay
  for those counters, and a wrong promise would stop the chain.
- **Quoting each side from another account** would make the sides independent and the trial tiny. It would only make
  the workload easier.

**Left open.** The limit is twelve times higher, and still there. A leg that would fail in some order ends its group,
since later ones do not overtake it. A listed chain that stops can still hold a book until the deadline.
