# Queries run in rounds between slots

**Problem.** Queries first ran among the events, and an exact-slot view searched each later slot's undo list from end to
end. With 50,000 orders and 10,000 reads a second on one exchange, a profile showed reads taking 7.2 s of the event
loop's 10.8 s. Worse, the further the chain fell behind, the more each read cost.

**Choice.** Each slot's undo list gets a hash index. Reads that are due run as a round of up to six Works while the state
stands still, so nothing needs a lock; slots go first between rounds. A few reads on a quiet chain still run in place.

**Figures** (`one-exchange.toml` cut to 12-15 s, one replica killed for 3 s; one run each, on a machine with a load
average near 100, so only the direction is certain):

| | final a second | refused as lagging |
|---|---|---|
| before | 13,700 | 45% |
| after | 44,200 | 12% |

**Wrong guesses.** That reads are cheap: a book's query costs several times an order. And that running a call costs the
8 µs seen in the simulator: with 2 million users and a busy machine it was about 13.

**Open.** Running calls and read rounds exclude each other, which [shows on a slow machine](executor-cpu.md). Views that
stay valid while slots run would lift that, at the price of a versioned table.
