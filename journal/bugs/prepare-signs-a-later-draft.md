# TypeScript's `prepare` signed what its draft held later

**Found by** a test of the clients, on processes. A loop set `draft.legs[0].args.to` and called `prepare` for each of three payees, and then awaited them all. The last payee was paid three times.
The same loop with `build` paid each once.

**Cause.** `prepare` waited before it read the draft, and built from the caller's object again after each dry run. `read`, `history`, `lookup` and `fetch` also read their arguments after a wait,
and so could answer another question than was asked. Go's calls block, so a caller would need a data race for this.

**Fix.** Each call copies what it is given before it first waits. A draft's and a query's arguments are encoded at once, by the code that would encode them later.

| option | why it lost |
|---|---|
| `structuredClone` | it drops `toJSON` and hides the getters that `build` refuses, so other bytes would be signed |
| build once at the start, and go on from `toDraft` | a chain that is not known yet needs a wait first |
| copy options with `{ ...options }` | our first try. It drops inherited getters, and so the signal of an `AbortController` that is passed as the options. An existing test caught it |

**Cost.** One more copy of the arguments.

**Tests.** "prepare signs the draft as it was given" and "a call asks what it was given" in `once.test.ts` fail without the fix.
