# A new chain is closed until it has its keys

**Problem.** Inherited keys were part of the signed genesis data, so they were read before the chain existed. Three expected failures showed the cost. A key that was replaced after the last read owned its account on the new chain.
A stranger could have a registration refused by replacing a free account's key. That refusal left shared executors' seats in the way of the next try. Recovery keys of accounts that had kept their first key were not passed on at all.

**Decision.** Turn the order round. The registry's option `keys_from` makes a chain closed. Its owner reads the older chain after the registration, and sends `_inherit` calls. A change of keys that was final before
the registration is in that list. The command that makes a later one reads the registry after its commit, and so finds the chain. This deleted `--stale-keys`, the second reading, the veto and the second copy of the genesis data.

| choice | why | what lost |
|---|---|---|
| an option in the bytes that installed clients call `unknown` | they hash it and go on, and a registration without it is open as before | closing every chain that is registered under version 6: programs that register chains would get dead ones |
| the owner signs the calls | it can already replace the chain's program | a key in the registration's file, so that anyone could submit: every signer of the file could then take any account |
| `register` waits only until the calls are saved | the manual starts executors after it, and they then replay the calls first | waiting for outcomes, which would add a step to every remote registration |
| each part names its list and its place, and the chain counts | the sender may never see that a part has failed, and the chain must then stay closed | a flag on the last call |
| ten accounts a call | that is under the weight at which writes are paced, so no part is refused as `busy` | large parts, which need retries that nobody is there to make |
| a closed chain lets a later list replace an earlier one's entries | an interrupted list is older than the next | passing over all accounts with an entry, as an open chain does |
| the owner's call is free of passes and of the limit on a leg | otherwise a stranger's account with 32 keys keeps a chain with small legs closed | |

These were settled by argument, and the losers were not built.

**Cost.** The older chain's whole history is always read. Before, a count of retirements could spare that, but no count covers the recovery keys of old slots.
Whoever submits a registration without the owner's key leaves a step to the owner. And the owner of a later chain could name the keys of an account that never changed them there, [until version 7](bugs/inherit-leaves-a-replaced-key.md).

**A wrong guess.** A second `chain submit` was taken to be harmless. But the first one's calls make the chain owe a report, so until its executors start it is soon shed, and the second failed as `chain_lagging`. Only a busy machine left enough time
between the two. That refusal now ends the command as a success does, with the step to take if the chain stays closed.

**Tests.** `internal/tools/cli/chain_keys_test.go` on real processes, and `internal/executor/resolve/heirs_test.go` for the rules.
