# A chain's owner could keep every node from starting

**Found by** a test of the operator's tools.

**How it showed.** An owner gave an executor the address `0.0.0.0:7406`. Every node with that `listen`, which is the default, then
exited at each start, saying that it was another's address.

**Cause.** The check against a misplaced folder compared `listen` with all seats, and the log took any address for an executor.

**Fix.** The check passes over other chains' executors, and over a `listen` that names no machine. That needs no rules, so it
also frees networks that have such an entry. Version 3 refuses a new executor address that is unspecified or a shared node's, the zero
key, and a key that a shared node ever had. Only changed fields are judged, so a chain with such an entry can still be mended.

**Rejected.** Refusing in the log alone: a host has many names, and old entries stay.

**Tests.** `TestAnExecutorsAddressKeepsNoOtherNodeFromStarting`, `TestAnOwnerCannotNameWhatBelongsToSharedNodes`.
