# A TypeScript client that verifies

**Problem.** A browser has to check what the Go client checks, byte for byte. The options were reasoned, not measured.

| option | verdict |
|---|---|
| trust the gateway's JSON | a lying gateway could forge a payment |
| the Go client as WebAssembly | one implementation, but megabytes to load, and its stream does not work in a browser |
| **a second implementation, held to shared vectors** | chosen; 62 KB minified and gzipped |

The Go tests write `clients/vectors.json`, and both clients check it, so a format cannot change on one side only.

- **One call for each submission.** `fetch` cannot stream in both directions. That is slower under load than the Go
  client's stream; see [the timings](command-line.md#time-of-each-interface).
- **Two checkers of signatures.** Nodes follow ZIP-215, and the platform's Ed25519 is stricter but faster. Its yes
  stands, and its no goes to noble, so a client never disagrees with an executor.
- **Reed-Solomon by hand, encoding only.** A receipt is checked by coding the section again. That takes under 50 lines,
  and the vectors hold them to the Go library's matrix.
- **Integers past 2^53** become `bigint`, since `JSON.parse` would round a balance without a word.
