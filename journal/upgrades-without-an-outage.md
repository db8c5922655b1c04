# Upgrades without an outage

**Problem.** Each release had links only to itself, and the first new leader switched the rules for the log and every chain. A user who upgraded four hosts one at a time saw payments refused for 18 s, and
every chain's owner had to rebuild at that moment. That was an earlier study's run. All runs below are on four cores of a machine that was crowded throughout, with 32 processes and 300 bundles a second.

## Two designs

| | longest wait, ms | can a chain stay behind? |
|---|---|---|
| a staged program takes over the sockets, on all nodes at once | 1,490, 1,783, 1,424 | no |
| **messages that can be extended, and one host at a time** | 526, 836 | yes |

With no upgrade at all, the first second of those runs had waits of 279 and 389 ms, so the second row says little about the goal of 200 ms. At 100 bundles a second the longest waits were
745, 734 and 2,587 ms. In that last run the machine's load was 420, and bundles waited 2 s before the upgrade began. Every bundle committed in every run. No quiet machine has been measured.

The loser is "Try a staged program that takes over a node's sockets". At a signal each process became its program again, and kept its listeners. It was given every advantage: no state was saved, and no slot was agreed.
It still lost, for three reasons. Go's TLS cannot hand a connection's keys to another program, so all links shake hands again. All nodes load their state at the same moment, so no quorum works meanwhile, and a large state
makes that longer. And a late chain's executors would still need links to newer nodes, which is all of the other design.

## Links

| option | result |
|---|---|
| Each link agrees on a version, and a message is encoded for it | A frame is encoded once for all its receivers. This would need two, and a second encoder for each changed message. Not built |
| Every receiver ignores trailing bytes and unknown kinds | It would hide mistakes between nodes of one release. Not built |
| **The greeting names each end's newest rules, and only a newer peer's additions are ignored** | Chosen. It costs one branch for each message |

A decoded message keeps its frame in memory, and a liar may call itself newer. So a message with a long addition is decoded again from a copy without it.

## When to switch

The first idea was to switch as soon as each layer has a quorum. But that stops the remaining nodes in the middle of an ordinary upgrade, and leaves no spare. With two liars among the five that say "ready", the log would
even depend on them. The opposite rule, to wait for all, lets one liar or one dead node forbid every upgrade. No threshold avoids both, since a liar and a slow operator look the same.

So the switch comes at once when all are ready, and otherwise a day after a quorum was. Waiting costs nothing, since mixed releases work. What remains: after that day, liars that claimed to be ready can stall the log, or cost it views, until the last
honest nodes are upgraded. A second wrong idea was to restart the day whenever the quorum is missing. Beside liars, one lost answer a day would then put the switch off for ever. Only answers that say "old" restart it.

Readiness is not in the log. It would need a signed statement from every node, and a way to take it back. Sequencers already clear changes of members by polling and telling each other, and the same counts serve here.

## Late chains

A switch of the log marks every chain late, and one amendment lists those that have caught up. The shared version is worked out from that, so it needs no third kind of switch. Installed clients skip the new kind.

- The log does not wait for a chain that is two behind, or one owner could stop all upgrades. Such a chain loses its links, and `status` warns a release ahead.
- A suspended or abandoned chain holds back the shared rules until the next release. Counting only the others lost: a short suspension would then force an upgrade on a chain.
- A new chain begins with the log's version. With the older one, the shared version could fall.
- All chains enter version 6 with the log. So errands' reserved messages and withdrawals, which are quirks of a chain's own version, cannot differ between two chains. A later rule of that kind must ask for the shared version.

## The made-up release

`scripts/later-rules` replaces text, and breaks when a line moves. A build tag would need hooks in the released code. `scripts/next-release` instead adds a file to a package, and an overlay renames each declaration
that the file repeats. It replaces nine declarations, and a test compiles it. The simulator needs no other build: a node's network says which rules its program knows, and version 7 runs as 6.

The simulator's first sweep found that executors answered only gateways' questions, so no chain ever switched. One seed in 600 then missed the limit on the calm, because storage took 14 s to get ready after restarts, before two patiences could begin.
The check now waits for ready nodes first. All seven planted bugs were caught within 50 seeds.
Of 250 further seeds one failed, before any switch: 70001052, in the fast build. A storage node crashed late in the storm, beside a lying gateway, and was not ready 240 slots later, with a batch life of 244. That is the likely cause, and was not confirmed.

## The last outage

Restarting all nodes of 0.5.0 at once cost 5.18 and 5.24 s. We suspected the executors' start, but they were ready after 3.4 s. The old gateway waited its full 5 s for answers that could not come. It keeps nothing, so the
manual's command kills it, which gave 4.43 and 3.47 s. Up to 2 s of that is the roll call, which waits for the one chain that the script leaves on the old release.
The command for systemd itself was not run.

## The time of the older upgrades

`scripts/upgrade 9e40df52 rolling` took 241 s, and 247 s with overlapping builds, 512 resends at once in place of 64, and parallel fetches. So those gained nothing on four crowded cores. Each verification sends over 20,000 submissions again, at about 500 a second.
The next suspect is the client, which sends one signer's parsed bytes one at a time if they are in different lanes.
