# A brief in place of the overview

## The problem

Every gateway and storage node was sent each slot's whole overview, which has 38 bytes for each section of each batch. So it grows with gateways times chains, and its receivers with gateways again.
At a million submissions a second on 1,000 chains, an earlier study measured it as 65% of the 2 MB that a sequencer sent in a slot.

## The options

- **A leaf for each gateway and storage group,** as that study proposed. But a gateway needs more than its own batches. Its admission follows every chain's work, reports and quota, from all gateways.
  Each leaf would also need a `Prev` in the ledger's state, and every voter would hash all sections once more.
- **One leaf for all,** with what a gateway reads: each batch without its sections, the chain and slot of each report, and the bytes of each batch and chain. A batch's root is the digest of its header, so a storage node's own
  sections can come beside the leaf, and are proven by those roots. It shares the overview's `Prev`, and adds nothing to the state. This was built.

## What it gains

These are the KB that a sequencer sends in a slot of `BenchmarkSlot`.

| chains | a second | storage groups | before | with briefs |
|---|---|---|---|---|
| 40 | 25,000 | 1 | 65 | 64 |
| 400 | 250,000 | 2 | 358 | 266 |
| 1,000 | 1,000,000 | 3 | 1,976 | 967 |

At the peak it gains next to nothing, since the one storage group needs every section.

## Why it is safe

- Installed clients use a header's `Topics` only as the size of the tree, so they verify slices as before, and `Fetch` still gives them the whole overview.
- The leaf has its own tag. Otherwise it could pass for the slice of the next chain to be registered.
- A brief is a kind of message between nodes, and no client's decoder can make one. Otherwise a lying gateway could show an audit batches without sections.
- A proof cannot show that sections were left out. So a storage node leaves a sequencer whose brief lacks any of its group's.
- A slice with amendments goes whole, since its receiver may be too old for a brief, and must learn from them that it has to stop.
- A gateway now charges all of a slot's bytes at the highest quota since the oldest of its batches was sealed, and no longer batch by batch. That is still never less than the sequencers charge.

A brief arrives as a `ProvenSlice`. A type of its own would have been plainer, but some fifty tests and liars pick slices out by their type, and would have gone on passing without touching one.
