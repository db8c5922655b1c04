# The JSON of applications

**Problem.** `encoding/json` ignores case and merges repeated names, so `{"amount":1,"Amount":900000}` showed a co-signer
1 and paid 900,000. Its errors also reached the roots: with `GOEXPERIMENT=jsonv2` a refusal named `price` and not
`Ticket.price`, and the digest differed. Both were reproduced by tests. Slots of 0.1.0 must keep the old behaviour.

| option | why not |
|---|---|
| check the names first, then call the library | the texts and the encoder still follow the toolchain |
| `encoding/json/v2` | it needs an experiment in Go 1.26, and old slots would still need version 1 |
| a frozen copy of the library for old slots | a second decoder to keep, and the new rules still need their own |
| **one decoder with a lenient mode, and an encoder** | chosen: `app/internal/appjson` |

The decoder makes two passes. The first knows no Go type, and checks syntax, depth, Unicode and repeated names. The
second follows a plan that is made once for each type. The old decoder also reported a syntax error before any other,
so one order serves both modes.

| one payment of 120 bytes, on a busy machine | decode | allocations | encode |
|---|---|---|---|
| `encoding/json`, as 0.1.0 called it | 1,500 to 1,700 ns | 14 | 300 to 360 ns |
| 0.1.0's shortcut for plain arguments, which left the rest to the library | 260 to 380 ns | 2 | |
| this package | 490 to 630 ns | 2 | 230 to 280 ns |

So plain arguments cost about 0.3 µs more than before. Keeping the shortcut would win that back, at the price of a
second reader that must agree with the first. Sparing the second pass its checks of strings gained about 6%, and was
dropped: the profile is flat.

**What stays allowed.** Integers past 2^53, since amounts need them and the TypeScript client reads them exactly.
Rounding to a float's type. `null` as all of the arguments, which means none.

**Unicode is part of the toolchain too.** `%q` and case folding use Go's tables, so an unknown field with a new emoji in
its name would get another text after an update of Go. The package holds them to Unicode 15.0. That is reasoned: no Go
with newer tables was tried.

**Checks.** The lenient mode and the encoder are compared with the library on a type with every feature, also in what a
failed decoding leaves behind. Fuzzing found one difference, a long name cut short in a refusal, and then none in 1.26
million runs. A golden file keeps 705 cases for toolchains that no longer have the old library. On real processes, a
0.1.0 network took loose and malformed arguments, had every executor wiped, and replayed under a `jsonv2` build.

**Not pinned.** An application's own `UnmarshalJSON` or `MarshalJSON`, and its own calls of `encoding/json`.
