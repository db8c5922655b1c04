# One trace ran an EVM server out of memory

**Found by** a test of EVM chains.

**How it showed.** A `debug_traceCall` of 300 bytes with `erc7562Tracer` ended a server that had 4 GiB.

**Cause.** The tracer keeps the input of each KECCAK256, also of one that failed and paid nothing. The server counted only calls' inputs and
outputs. `prestateTracer` could likewise build 300 MB of code before it was measured.

**Fix.** A failed KECCAK256 shows the tracer no input. Other inputs, and each listed account's code, count against the trace's 32 MiB as
they come.

**Rejected.** Dropping the tracer, which bundlers of ERC-4337 need.

**Cost.** A trace lacks the input of a hash that never ran.

**Tests.** `TestATraceCopiesOnlyThePreimagesThatItHasRoomFor`, `TestAPrestateOfTooMuchCodeIsNotBuilt`.
