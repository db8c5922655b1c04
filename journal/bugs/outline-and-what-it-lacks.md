# A client with an outline crashed when storage grew, and blamed gateways for chains that it lacked

**Found by** reading what later code takes from a registry, and then on the processes of `harborline up`.

**How it showed.** After `member add storage`, a Go client with `Options.Chains` started well. At the next `member add storage` its
process ended with an index out of range. Replacing a seat of an added group did the same. A client without the option went on.

With the option, a lookup of an aborted bundle that had a leg on another chain gave `unverified`, and the client distrusted an honest gateway.

**Cause.** An outline has no storage seats past the genesis, and no keys of other chains. Later amendments were applied to the seats all the same.
A lookup checked the chains that it was given, but not those that it found in the bundle's header.

**Fix.** An outlined registry counts a change of storage, and does not apply it. Both clients answer such a lookup with `unknown_chain`, and name the chain.
A client that is made from another's outlined `Network`, for further chains, would also have lacked their keys. It now starts from the genesis.

**Rejected.** Putting storage into the outline: no client reads it. Learning the whole registry for one lookup: anyone who can hand a page an id could
then make it spend what the option is there to save.

**Tests.** `TestAnOutlineFollowsStorageThatGrew`, `TestAnOutlineIsNotTakenForOtherChains`,
`TestALookupBlamesNoGatewayForAChainOutsideTheOptions` and its twin in `endings.test.ts`.
