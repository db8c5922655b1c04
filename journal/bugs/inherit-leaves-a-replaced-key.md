# `chain inherit` left a replaced key in place, and let a chain's owner take accounts

**Found by** a test of the upgrade from 0.5.0, on real processes. The second fault was a known issue.

**How it showed.** Release 0.5.0 put an account's second key into a new chain's genesis data, and that key was then stolen and replaced on `payments`. After `chain inherit` the stolen key still owned the account on the new chain, and the present one did not.
The same call let the owner of an open chain name its own key for any account without an entry, whatever that account held by then.

**Cause.** The call took any entry for a change by the account, though the genesis makes entries too. And it had only the owner's word for the keys.

**Fix.** From version 7 of the rules, an open chain wants two facts, and its owner supplies neither.

- *What the keys are.* The older chain says so in the same bundle, through `_answer` and the built-in steady query `_heirs`. The answer is a digest, since 32 keys do not fit a message.
  The registry fixes that chain: `keys_from`, or else the default, and only if it is as old as the network. A later chain's entries rest on its own owner's word.
- *Whether the account has changed its keys here.* The replica compares the entry with the genesis data, which it holds to the registry's digest. It reads that only when asked, and stops if it cannot, as for unreadable state.

Keys of the genesis data give way only as [a later bug](inherit-brings-a-retired-key-back.md) allows. An account without any entry on the older chain is left alone: its first key may have been replaced on another chain, from which 0.5.0 took the genesis data.

| option that lost | why |
|---|---|
| a part states the entry that it replaces | that is the owner's word again, and would let it overwrite a user's own change |
| a mark on the entries that a genesis makes | old states have none, and their roots are fixed |
| the owner sends the genesis data as proof | only the whole has a digest, and it can be as large as a state |
| the owner chooses the older chain | it could choose its own, or one on which a user has left a stale key |
| ten accounts in a bundle | one that keeps changing its keys would hold up nine others |

These were settled by argument.

**Cost.** A bundle for each account. `chain inherit` of 0.6.0 is refused on an open chain, and `--keys-from` is only for a closed one. A contended chain holds keys for this one call, since the answering leg must decide.

**What is left.** A closed chain takes its owner's word, as it does for its genesis data: nobody can have used it yet, and its executors need not run. An owner who keeps its chain on version 6 keeps the old power until the switch.
An account that has changed its keys, and then changed them back to exactly those of the genesis data, counts as unchanged.
Keys that `_inherit` had written counted as changed, until [a later fix](inherited-keys-never-gave-way.md).

**A near miss.** Calls that are run ahead on other goroutines are set up without their method's name. Such a guess of `_inherit` would have lacked both facts, so it is never guessed.

**Tests.** `TestAnOpenChainsOwnerCannotTakeAnAccount`, `TestAnOpenChainInheritsOnlyForAccountsThatNeverChangedTheirKeys` and `TestAReplicaThatCannotReadItsGenesisDataGivesNoVerdictOnKeys` in `resolve`, and `TestAKeyOfTheGenesisDataGivesWayToTheOneThatReplacedIt` in `cli`.
