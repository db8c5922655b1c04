# One small codec between nodes, Protobuf at the edge

**Problem.** Whatever is hashed or signed needs exactly one encoding, in Go and in TypeScript. A section is decoded by
three executors at 50 MB/s, so decoding should not copy.

**Options** (reasoned, not measured).
- Protobuf everywhere. Its documentation says that its encoding is not canonical, even in deterministic mode, so each
  signed type would need a second encoding or a check by encoding again. The Go library copies every `bytes` field.
- CBOR in its canonical mode, or SSZ. Both go through reflection or a generator, and neither aliases its input.
- A codec of our own: minimal varints, lengths first, and one `Code` method for both directions.

**Choice.** The last, in about 200 lines. A type cannot encode and decode differently, the decoder refuses every other
spelling, and decoded bytes alias the input. The public API stays Protobuf, so that gRPC, JSON and browsers work; signed
things cross it as opaque bytes.

**Cost.** The TypeScript client repeats the codec, and `clients/vectors.json` keeps the two alike. Fields cannot be added
without a new version. `codec.run` is 0.14 of a gateway's 3.8 cores at peak, mostly copying payloads.
