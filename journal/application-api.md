# Keeping applications from breaking the rules

**Problem.** Application code runs inside the resolution core, and may ignore an error, recover a panic or change its
arguments. Any of these could make replicas differ or break the serial order. The options here were reasoned, not
measured.

- **Waiting unwinds by panic.** An error from every read would clutter each call and could be ignored. The host
  remembers why it stopped, refuses all further use, and discards the result, so recovering gains nothing.
- **A failed `Take` or `Add` dooms the call.** A call that went on would have learned something about a counter that
  later legs may still change, and so would have no place in a serial order.
- **Arguments are decoded anew for each run.** A call that changed them before it had to wait would otherwise differ
  between a replica that kept them in memory and one restored from a snapshot.
- **Outcomes carry no text from the runtime.** Panic values can hold addresses, and the JSON decoder's words can change
  with the Go version. Both would end up in the state root.
- **Tables are stored by position, in varints,** not as JSON: one encoding for each value, and no field names in
  millions of entries. The price is that changing a stored type needs a new table.

Only the use of state is metered. A call that loops without touching state stops its own chain.

**A hot key in practice.** `examples/pool` writes one key in every swap, as its bundles' deciding leg. With
`go run ./examples/pool/load -rate 450 -seconds 30` against `harborline up`, all 13,500 swaps of three legs committed,
at a p50 of 64 ms and a p99 of 203 ms, on a 32-core machine that was overloaded by other work.
