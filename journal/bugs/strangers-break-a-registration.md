# Strangers' keys broke the registration of a chain

**Found by** a test of [inherited keys](replaced-key-owns-a-later-chain.md), on real processes.

**How it showed.** 15,000 free accounts replaced their keys, and `chain register --state-limit 16MiB` was refused. From 256 MiB of genesis data, no observer could fetch it, and neither could `--keys-from`.

**Cause.** Anyone can add to the keys that a chain inherits, and two bounds that were meant for its owner's data counted them.

**Fix.** The command adds their size to a stated limit. Genesis data is fetched up to the size of a snapshot. A first reading checks the digest, and keeps only hashes of the pieces past 256 MiB, so a liar can make an observer hold no more than before. A download that runs out of time gets twice as much, and executors are asked in a random order.

**What lost.** Leaving out accounts without funds would give those back to their stolen keys. Having the rules not count these keys would hide them from the executors' plan of memory, and from the bound on snapshots.

**Cost.** Data past 256 MiB is read twice. A liar can waste more of an observer's time. Strangers can still make a new chain's state as large as the older chain's limit, and its genesis data half as large again. No chain can refuse a retired key without knowing of it.

**Test.** `TestANewChainInheritsReplacedKeys` in `internal/tools/cli`, and `TestGenesisDataIsFetchedThoughItIsTooLargeToTakeOnTrust` in `internal/tools/observer/uplink`.
