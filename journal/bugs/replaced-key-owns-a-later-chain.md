# A replaced key owns its account on a later chain (open)

**Found by** a check of the manual's caveats, on real processes.

**How it showed.** An account replaced its stolen first key on all chains. A chain was then registered, the account was paid there, and the stolen key spent that.

**Cause.** A chain is a function of its own genesis and slices, so it knows of no change of keys from before it.

**Not fixed.** These designs were weighed, and none was built:

| design | why not |
|---|---|
| the registration copies other chains' lists into the genesis | a stranger's chain could then name the owner of any account. With a chosen home chain that is sound, but it is a new kind of trust, and the genesis grows with all accounts that have changed keys |
| the new chain takes any signed replacement from the log | the thief can sign one too, and the log does not say which committed |
| an account's first call on a chain needs a leg on its home | installed clients send no such leg, and accounts have no home |
| sequencers keep the retired keys | any chain could retire any key, and free accounts would grow their state without bound |

The first, with a home that the chain's owner names, is the one to try.

**Test.** `TestAReplacedKeyOwnsNothingOnALaterChain` in `apps` is expected to fail.
