# A replaced key owns its account on a later chain

**Found by** a check of the manual's caveats, on real processes.

**How it showed.** An account replaced its stolen first key on all chains. A chain was then registered, the account was paid there, and the stolen key spent that.

**Cause.** A chain is a function of its own genesis and slices, so it knows of no change of keys from before it.

**Fix.** `chain register` reads the retired accounts of one older chain, verified, and puts their owners and recovery keys ahead of the application's genesis data. From version 5 on, a genesis stores them.
The default is `payments`, which the module of `chain new` trusts anyway. An account whose first key still owns it inherits nothing: a further owner on one chain was never meant for all.

A chain cannot list its accounts, so they come from its history. The query `_retirements` spares that where no first key was ever retired, and the data then stays as it was.

| what lost | why |
|---|---|
| copy the lists of all chains | a stranger's chain could name the owner of any account, and any chain that is down would stop a registration |
| the new chain takes any signed replacement from the log | the thief can sign one too, and the log does not say which committed |
| an account's first call on a chain needs a leg on its home | installed clients send no such leg, and accounts have no home |
| sequencers keep the retired keys | any chain could retire any key, and free accounts would grow their state without bound |
| the older chain sends its list in reports once the registration is in the log | it would miss nothing. But the new chain would wait for a dead one for ever, unless the registration names its source, and installed clients decode registrations |
| a list of retired accounts in the state | every revocation would hold one shared key, and those from version 4 would be missing |
| a query that scans the state | a view of a slot cannot be walked, and anyone could ask for the scan |

**Cost.** A registration needs the older chain to be up, and trusts its executors for those accounts. With any retirement it reads that chain's whole history, which can take long on a busy one.
Executors that made their own folders then need a further copy of the genesis data. That grows by about 230 bytes for an account with two keys.

**What a test of the fix found.**

| how it showed | cause | fix |
|---|---|---|
| a chain passed on none of the keys that it had inherited | they are in no call of its history | its genesis data is searched too |
| with no gateway in reach, `--out` inherited nothing on an upgraded network | the rules came from the genesis file | it is refused, unless `--inherit-no-keys` is given |
| another chain's data overrode both flags | data with keys was kept as it was | it is refused if they differ. Replacing them would drop some without a word |
| `--keys-from` an EVM chain inherited nothing | that has no keys | it is refused |
| 15,000 free accounts had a chain of 16 MiB born full | inherited keys count as state | [they come on top of the limit](strangers-break-a-registration.md) |

The tests are in `internal/tools/cli/chain_keys_test.go`.

Keys that were replaced later in a registration [were still missed](key-replaced-during-a-registration.md).

**Tests.** `TestAReplacedKeyOwnsNothingOnALaterChain` in `apps`, and `TestANewChainInheritsReplacedKeys` in `internal/tools/cli`.
