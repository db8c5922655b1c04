# A TypeScript client that verifies

**Problem.** A browser has to check what the Go client checks, byte for byte. The options were reasoned, not measured.

| option | verdict |
|---|---|
| trust the gateway's JSON | a lying gateway could forge a payment |
| the Go client as WebAssembly | one implementation, but megabytes to load, and its stream does not work in a browser |
| **a second implementation, held to shared vectors** | chosen; 74 KB minified and gzipped |

The Go tests write `clients/vectors.json`, and both clients check it, so a format cannot change on one side only.

- **Two checkers of signatures.** Nodes follow ZIP-215, and the platform's Ed25519 is stricter but faster. Its yes
  stands, and its no goes to noble, so a client never disagrees with an executor.
- **Reed-Solomon by hand, encoding only.** A receipt is checked by coding the section again. That takes under 50 lines,
  and the vectors hold them to the Go library's matrix.
- **Integers past 2^53** become `bigint`, since `JSON.parse` would round a balance without a word.

## From one call each to the stream

**Problem.** The first version made one HTTP call for each submission, since `fetch` cannot stream both ways. A review
found it 17 to 20 times slower than Go, with 36% of its time in Node's `fetch` and 29% in cryptography written in
JavaScript (the review's figures). Small transfers, 512 in flight, on one network and a machine that was busy with other work:

| | a second | CPU for each, on all threads |
|---|---|---|
| before | 480 | 3,700 µs |
| after | 6,500 | 210 µs |

Go took 14,500 a second just after, so the gap is about 2.5. [The last section](#all-loads) has the other loads.
The steps were made together, so only these single operations show what each is worth:

| in Node 20 | before | after |
|---|---|---|
| a signature | 1,090 µs in noble | 45 µs in OpenSSL, on another thread |
| SHA-256 of 160 bytes | 5.6 µs | 0.9 µs |
| ending an attempt | 20 µs for an `AbortController`, and three timers | a callback, and one timer |
| a salt | 5% of a profile | drawn 128 at a time |
| an attestation, its Merkle proof and the final header | decoded and hashed for each outcome | once for each reply |

The codec also writes into one buffer with plain numbers, where it made an array and a `bigint` for each field. `build`
hashes each leg once, not twice.

- **Signing waits until the bytes are needed.** `build` is synchronous, and a browser's Ed25519 is not. Signing in `build`
  would hold a page to about 1,000 a second, and making `build` asynchronous would break every program. So `build` notes
  the keys, and `submit` has the platform sign. Submissions still leave in the order of the calls.
- **`ws` in every Node.** Node 20 has no WebSocket. The standard interface of later ones has no way to let the process end
  while it is open, and does not show the status of a failed upgrade.
- **No fallback behind a proxy that passes no upgrades,** as in Go. It would be a slow path that nobody notices. A program's
  own `transport` still carries everything, since it may hold the only API key or trusted certificate.
- **Failover stayed where it was.** The stream only carries requests. One type decides on retries for submissions, reads
  and single calls, and it took over the Go client's [pauses and retry budget](overload.md). Unit tests hold those to Go's
  numbers; they were not tried in a flood.

**What did not show.** In Node, signing on the main thread gave 2,900 and 6,200 a second, against 2,700 and 6,300 in the
thread pool, for a sixth less CPU. Hashing with noble gave 3,700 and 7,800, more than the native hash, which cannot be its
merit. The machine's noise was larger than either effect. The pool stayed so that both platforms have one path.

**A wrong guess.** Chromium was expected to be far behind Node, as it hashes in JavaScript. It is level, but for large
submissions, where it is three times slower. Hashing is the likely cause, and `build` needs the digest at once.

## All loads

Requests a second, and the median time of one, with the clients' default settings. Building, signing and verifying are included.

| load | in flight | Go | Node 20 | Chromium |
|---|---|---|---|---|
| small transfers | 512 | 14,500; 34 ms | 5,700; 86 ms | 6,300; 77 ms |
| bundles of two transfers | 512 | 9,100; 51 ms | 4,100; 127 ms | 5,100; 107 ms |
| reads of a balance | 512 | 16,700; 32 ms | 11,500; 46 ms | 13,100; 39 ms |
| transfers with a 200 KB memo | 32 | 530; 55 ms | 590; 53 ms | 190; 178 ms |
| small transfers, or reads | 1 | 16 ms | 16 ms | 16 ms |
| bundles | 1 | 32 ms | 32 ms | 32 ms |
| transfers with a 200 KB memo | 1 | 30 ms | 16 ms | 16 ms |

`npm run speed` in `clients/typescript` starts `harborline up` and times the three in turn. Each worker sends its next
request when its last is answered, so a lone one's time is a whole number of slots. These figures were taken with slots of 16 ms, as under `steady_slots`.
By default, a light load gets [quicker slots](../docs/internals/architecture.md#the-pace-of-slots). Each figure is of one second after a warm-up, on 32 cores that were busy with other work: trust the ratios. The first row is the median of three runs,
and the others are of one.

Signing on the calling thread took a browser about 1 ms.
