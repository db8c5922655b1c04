# `chain inherit` gave an account back to its retired first key

**Found by** a test of keys across the upgrade from 0.5.0, on real processes. [An earlier fix](inherit-leaves-a-replaced-key.md) had caused it, and no release had it.

**How it showed.** A user had replaced her first key on `cards`, and only granted a session on `payments`. Release 0.5.0 registered a chain with `--keys-from cards`. After `chain inherit` her first key owned the account there, and her present key was refused.

**Cause.** That release did not record the source, so the witness is the default chain, and its word replaced keys that had come from another. The wrong guess was that an entry on the witness shows a change of owners. Any session makes one.

**Fix.** Keys of the genesis data give way only if the witness is the one earlier chain that has keys, and so must be their source. Even then a retired first key gets no role back.

| option that lost | why |
|---|---|
| only keep the first key out | a thief who took the account on the witness alone would still win |
| the witness shows that it once had those keys | its state keeps no past keys |
| the owner names the source | it could choose a chain with a stale key |

**Cost.** With several earlier chains, a replaced key of the genesis data stayed, until [a later fix](inherited-keys-never-gave-way.md).

**Tests.** `TestKeysOfTheGenesisDataGiveWayOnceEachPossibleSourceAgrees` and `TestAnOpenChainInheritsOnlyForAccountsThatNeverChangedTheirKeys` in `resolve`, and `TestKeysOfTheGenesisDataGiveWayOnlyIfAllTheirPossibleSourcesAgree` in `cli`.
