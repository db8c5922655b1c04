# A submission's own draft built to another id, in TypeScript

**Found by** a test of the clients. A payment that the command line had built was parsed, and built again from `toDraft`, which promises
the same id. Both copies committed.

**Cause.** The header's times are in microseconds, and a `Date` holds milliseconds. The same mistake was in the arguments: decoded and written
again, they lose another client's spaces, escapes and order of fields. Go's `Draft` keeps both whole.

**Fix.** A draft has the missing microseconds in `micros`, and a leg has its bytes in `signedArgs`, both only where they are needed. `build`
signs `signedArgs` only while they decode to `args`, so a changed draft is signed as changed.

**Options that lost.** Rounding in Go would change the ids of drafts with a fixed expiry. A `WeakMap` from the `Date` would not outlast a
copy. Carrying the whole old submission in the draft would let a draft show one thing and sign another.

**Numbers such as `1e20`** were missed, as a later test of the clients found. `toDraft` kept their bytes, but `build` compared the arguments
by writing them, which refuses such a number. The comparison now takes any finite number. Changed arguments are refused as before.

**Tests.** The first four of `clients/typescript/test/draft.test.ts`.
