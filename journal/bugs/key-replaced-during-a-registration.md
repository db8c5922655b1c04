# A key that is replaced during a registration owns its account on the new chain

**Found by** a test of accounts, on real processes.

**How it showed.** An account replaced its first key between `chain register --out` and `chain submit`. On the new chain that key was its owner.
The same happened without `--out`, if it did so while the command read a long history.

**Cause.** [The inherited keys](replaced-key-owns-a-later-chain.md) were those of the slot in which `chain register` began, and nothing looked again.

**The first fix.** The file names the older chain and a digest of its keys. Every `submit` reads them again, and sends nothing if they differ. A file that names none is held to the default chain, which covers
one that release 0.4.0 wrote. The search of the history ends with a short pass over what came meanwhile.

| what lost | why |
|---|---|
| `submit` puts the new keys in | the signatures cover the genesis data, and the executors have their copies |
| signatures that leave the keys out | whoever submits could name any account's owner |
| a refusal that cannot be overruled | one free account could stop every registration whose signers are apart. They would turn to `--inherit-no-keys`, which misses all keys where `--stale-keys` misses the latest |
| the file has a slot, and `submit` reads on from there | a recovery can lose that slot, and the file would need the whole list |

**Cost.** `chain submit` needs the older chain, and reads its history if it has retired any key. Anyone can force the choice between signing again and `--stale-keys`.
Release 0.4.0 cannot sign a file that has the new field.

**What that left.** A key that was replaced between the last read and the registration's slot was missed. [Closed chains](../closed-chains.md) replaced this fix, and have its tests.
