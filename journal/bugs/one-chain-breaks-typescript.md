# One chain broke TypeScript clients on all chains

**Found by** tests of the clients and of the guards against chains.

**How it showed.** An outcome that named slot 2^60 as its place failed every call in the same frame. An application's name
that is not UTF-8 made the registry unverifiable for good.

**Cause.** Places were decoded as numbers up to 2^53. Amendments were decoded as text and encoded again for their hash.

**Fix.** A place's slot takes any 64 bits, so only its own call judges it. A change is hashed as the bytes that it came in.

**Rejected.** Refusing such names in the log, which mends no network that has one.

**Cost.** None.

**Tests.** The last two tests of `once.test.ts`.
