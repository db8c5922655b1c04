# `Fetch` counted entries that executors skip

**Found by** tests of the clients.

**How it showed.** A payment that was ordered after its expiry was proven "saved", in Go and in TypeScript. Go's `Fetch`
panicked at a bundle that named a chain which the client had not learnt.

**Cause.** Both put submissions together without the slot's time, and Go without the slot's registry.

**Fix.** `Sections.In` and `gather` keep only entries that are valid at the slot's time and whose chains it has. Go first
learns the slot's registry.

**Rejected.** Guarding the index that panicked: an entry with a chain that never existed would still be called saved.

**Cost.** Such a fetch gives `not_found`. Go codes each kept entry once more. The receipt in the shared vectors had a slot
time outside its submission's validity, and has a valid one.

**Tests.** `TestWhatExecutorsSkipIsNotSaved`, and its twin in `once.test.ts`.
