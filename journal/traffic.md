# Traffic that is valid in any order

**Problem.** The checker must know each outcome from the submission's number alone, while any other submission may be
late or lost, over as many as 720 million. These choices were made by argument, and are held by tests that shuffle the
traffic and drop a quarter of it.

- **Liquidity.** Quotes that the traffic replenishes can be lost. So genesis rests 2e10 lots on each side of each
  book, against at most 3.6e9 traded, and plain orders live inside that spread.
- **Bounded books.** Under random prices and random cancels, orders far from the mark pile up. So each even number is
  paired with a later odd one: an order that is priced to rest, and its cancel. Only lost cancels accumulate, up to
  the exchange's own cap. With a single lag, a slow workload would end before its first cancel, or a fast one would
  have empty books, so there are four.
- **Cards.** A stock of cards from genesis runs out, and a resale depends on the sale before it. So each account has an
  endless edition, and a sale names the card with its own number. The state grows by a key for each sale.
- **Moves.** A reveal depends on the moves before it. So all players share one secret, which each move tries: see
  [the deal](card-deal.md).
- **Failing legs.** An overdraft carried by the message would have the other legs add a huge amount to shared counters.
  So the messages stay ordinary, and only the culprit's arguments are wrong.
- **Funding.** Funding 2 million users on 40 chains is 80 million accounts. Two random chains for each would let a few
  busy users decide the chains' shares. So the busiest 1,024 are funded everywhere, the others on two chains, and a
  sender whom the chain does not fund gives way to one of nearly the same rank.
- **The audit.** State cannot be scanned, so genesis lists its accounts. Trying 20 markets for each would be 19 million
  reads at peak (an estimate), so a counter keeps a bit for each market in which an account has a position.

Measured on a shared 32-core machine: 1.9 µs to plan a submission, and 27 µs with padding and signing; 1.1 to 2.1 s
for 2 million keys. One chain of 2 million accounts took 2.0 to 4.3 s to make and load into a Go map, and 1.9 to 2.8 s
to audit. 20 million users need 640 MB for their keys, by arithmetic.
