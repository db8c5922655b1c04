# `chain inherit` left replaced keys at work, and its false calls hindered accounts

**Found by** the tests and reviews of [two](inherit-leaves-a-replaced-key.md) [earlier](replaced-key-commits-after-inherit.md) fixes.

**How it showed.** A stolen key kept its account if `_inherit` had sent it, or if it was in 0.5.0's genesis data on a network with several earlier chains, as the default one has. And an owner's false claim had an account's keys refused until its bundle aborted.

**Cause.** Three facts were missing: who had named an entry's keys, what the source of the genesis data holds now, and whether a claim is true before it takes keys away.

**Fix.** From version 7:

- An entry that `_inherit` writes says so, until the account changes an owner or a recovery key. Such an entry gives way to the older chain's word. Granting a session keeps the mark, and new keys end the sessions.
- The source is unknown, so every chain that it may be must confirm the new keys, or say that it has no entry. Entries are never deleted, so such a chain was not the source.
- A confirmation is first only noted. Keys go only in a further bundle, which finds that note and is confirmed again. So a claim can hinder only keys that the older chain has really replaced.

| option | why it lost |
|---|---|
| one bundle with all the sources | only a deciding leg may answer, and a bundle has eight legs |
| let the inheriting chain decide | the older chain's leg would hold the entry, so any stranger could delay changes of keys there |
| a transaction as the second step | the owner could keep a note until those keys were stolen |
| the admins name the source | it is a new act, and they know no more than the registry |

These were settled by argument.

**Cost.** Two bundles for each account whose keys differ, and one more for each earlier chain if it is in the genesis data. Those chains must be running. An entry has one more byte, and a note that is never used keeps about 400 bytes.

**Wrong guess.** That all of a closed chain's list could be marked. A test on real processes opened one with `--keys-from`, and a later `chain inherit` brought back the registered chain's staler keys. A list now says whether it is from that chain, and any other counts as the account's own choice.

**What is left.** Each has a test that is expected to fail.

- Version 6 leaves the same state whether it has sent an account's keys or the account has named them. To replace one is to replace the other, so no rule can do it.
- A closed chain takes its owner's word. To confirm its list would need its executors to run, and would gain nothing, since the same owner writes the genesis data, which can name keys too.

**Tests.** `TestInheritedKeysGiveWayToThoseThatReplacedThem`, `TestKeysOfTheGenesisDataGiveWayOnceEachPossibleSourceAgrees` and `TestAFalseBequestHindersNoCall` in `resolve`, and `TestKeysOfTheGenesisDataGiveWayOnlyIfAllTheirPossibleSourcesAgree` and `TestAClosedChainsKeysGiveWayOnlyToTheChainThatTheyCameFrom` in `cli`.
