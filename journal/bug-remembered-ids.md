# Remembered ids are outside an executor's bound on memory

**Found by** a test of execution, by reading. A chain remembers each id until it expires, in about 25 bytes. At 100,000 calls a second with
the longest expiry, 600 s, that is 1.5 GB, and the manual allows 1 GiB for all but the state. With the clients' default of 60 s it is 150 MB.
And two million ids with one expiry made a part of a snapshot that no message could carry.

**Fixed.** Ids come in chunks of 1 MiB, so parts stay small. `executor_needed_memory_bytes` counts the ids past 256 MiB, so the alert on it fires.

**Still open.** Nothing bounds their number. A chain cannot drop an entry unremembered, since a proof from the log takes any copy to use up its
id. It could abort all further ids of a second of expiry once that has too many, but any such cap that fits the memory is below the honest
rate, and a caller could close the seconds that others are about to use. The bound belongs in gateways, as a budget of ids times their lifetime
for each caller, or the ids belong on disk.

**Tests.** `TestIDsOfOneSecondComeInSmallChunks` in `internal/resolve`. `TestIDsOfTheLongestLifetimeNeedNoFurtherMemory` in
`internal/executor/run` is expected to fail.
