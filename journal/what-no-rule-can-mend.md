# Six known issues that no rule can mend

These are arguments. Nothing was built for them, beyond the attempts that they link to. Each says what would have to be given up, and each issue has a test: an expected failure, or one that asserts what happens at a stated limit.

## Strangers use up the room for first changes of keys

Take three promises: a chain's state is bounded, any account can always replace its first key, and the new key alone then owns it for good.
After N accounts have each chosen one of two new keys, the chain must tell 2^N histories apart, which takes N bits. Accounts are free, so N passes any bound.

Room only for accounts that hold something does not help, since one unit can visit them all. A lossy record either gives a stolen key its account back, or locks out an account that changed nothing.
So the number of accounts must be limited, which sponsors do, or an account must take its room early, which naming a recovery key does. [The designs that lost](bugs/strangers-use-up-the-room-for-keys.md) are all of those kinds.
The argument was checked again for version 6. It has one way out, which is to keep only a root and have each leg bring a proof of its keys. That is a new format of submissions, and somebody must still store the N bits.
This one is now [a stated limit](../docs/build/accounts.md#limits), and its test asserts it.

## Retired admins mislead a node

In one history the admins retire in slot 20, and later sign a recovery that keeps slot 10. In another, all sequencers are lost after slot 10, and the same admins sign the same recovery.
A node that knows the log up to slot 10, and hears from nobody else, has the same bytes in both. It must follow in the second, or there is no recovery. So it follows in the first.

Waiting for the old sequencers never ends in the second history. A date does not help, since retired admins can sign today's. What is left is a word from outside for each node, or that retired keys are destroyed. This one is now [a stated limit](../docs/reference/faults.md#liars), and its test asserts it.

## A lying executor holds up an upgrade

Of three executors, A says that it lacks the new version, and B and C say that they have it. Either A lies, or A is honest and B lies. The gateway hears the same in both, and each has just one liar.
If it passes the upgrade, then in the second case A stops at that slot, and B can stop the chain. No proof helps: a node can show that it has a program, but not that it lacks one.
So one liar can either delay an upgrade or stop a chain. [Both were built](bugs/one-executor-holds-up-an-upgrade.md), and the delay was kept, since it names the executor.

## A lying gateway keeps a chain full of ids

Installed clients take a leg in the log without a yes as proof of an abort. So a chain must never run a later copy of a leg that it has skipped, through whichever gateway it comes.
With bounded memory it must then refuse a set of ids that holds all the skipped ones, and that cannot depend on the gateway. The liar chooses its legs freely, so with enough of them that set takes in honest ones too.

This holds only for the chain's rules. The sequencers could bound what each gateway has open, if batches stated their counts and expiries. That is a new format of batches, which installed clients decode.
[A bound on ids](bound-on-ids.md) has the attempt with a reserve.

## Many keys delay a scheduled call

Let N free accounts schedule the same call as the victim, for about the same time. A slot starts at most k of them, so some wait N/k slots. The rules are public, and the others can choose their keys and times,
so no order favours the victim. A random one gives it N/2k on average. Refusing appointments for a crowded time only turns the delay into a refusal. [Turns](scheduled-calls.md) bound the delay by the accounts that were due earlier.

## A call that is free of the cap on keys holds up its chain

Each key that a call reads can depend on the last one's value, so reading ahead cannot overlap those reads. Any later call may use a key that this one has yet to write, so its outcome is not known before this one's.
Executors with their state in memory must get the same results, so the order cannot depend on the disk. That leaves a cap, or moving such calls to later slots on every executor. [Both lost](freezing-version-4.md).
