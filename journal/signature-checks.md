# What a signature costs, and the kernel that was not taken

**Problem.** Checking signatures is the largest single cost: 2.8 of 15 cores in one profile of `peak`. A user's signature
is checked by a gateway and by two or three replicas, mostly in small groups.

## Not taken: a vector kernel of our own

One was built and measured outside the product: 8 lanes of AVX-512 IFMA, as 12,000 lines of generated assembly. It
agreed with curve25519-voi on a million signatures. **I did not measure the figures of this section.**

| µs a signature, in a group of | 1 | 2 | 4 | 8 | 32 | 128 | 512 |
|---|---|---|---|---|---|---|---|
| voi, warm | 32-46 | 34-46 | 29-38 | 21-32 | 17-27 | 15-22 | 13-17 |
| voi, after 16 ms of sleep | 90-95 | 88-89 | 60-61 | 40-45 | 29-33 | 23-26 | 20 |
| the kernel, warm | 14-17 | 8-10 | 6-7 | 4-6 | 3-4 | 3-4 | 2 |
| the kernel, after 16 ms of sleep | 64-66 | 36 | 20-21 | 13-14 | 7 | 5-6 | 3 |

A stand-in that spun for 5 µs a check saved 3.3 of 20 cores at peak.

**Why not.** One false accept would make a forgery final on every replica at once, and agreement on a million samples
does not rule one out. Nobody else would review or keep the assembly, and Go cannot express it: `simd/archsimd` has no
IFMA in Go 1.26 or 1.27. A well-kept library with such a kernel would change the answer, and would only touch `sig.Batch`.

The same study found that half-aggregation saves no CPU time, that hints of x save 18 to 43% but need a fork of voi, and
that filippo.io/edwards25519 is slower throughout.

## Within voi's public API

My own figures: medians of 41 on one core of a busy machine. Only a column's figures can be compared.

| µs a signature, in a group of | 2 | 3 | 4 | 8 | 32 | 128 | 256 |
|---|---|---|---|---|---|---|---|
| as a batch | 30.1 | 26.1 | 24.9 | 22.0 | 18.2 | 15.4 | 14.2 |
| singly | 29.4 | 28.9 | 29.4 | 29.3 | 30.2 | 31.3 | 31.7 |
| as a batch with one bad signature | 52.8 | 48.2 | 47.9 | 44.6 | 41.7 | 40.2 | 39.2 |

- **Two are checked singly.** That also spares the 8 KB that their batch allocates. From three on, the batch wins.
- **A batch allocates about 3.5 KB a signature** for its tables, and 0.6 KB in a group of 256. The API cannot reuse them.
  That is about a quarter of what executors allocate (from the counts, not from a heap profile).
- **One bad signature makes its group 2 to 3 times as dear**, since voi then checks each alone. Halving the group would
  decode every point again at each level. I estimate no gain for one bad signature and a loss for many, and did not build it.
- **Signing** takes 11 µs with voi and 19 with the standard library, so it stays.

The lever that is left is the size of a group.

## The three kinds of signer

One check took about 20 µs for Ed25519, 180 for a wallet and 90 for a passkey, on one core of an AMD EPYC (`go test -run '^$' -bench 'Verify|Checks' ./internal/base/sig ./internal/protocol/wire`).
