# The journal

Each entry records one decision: the problem, what was tried, and why one way was chosen. It describes the code of its day, and its figures are of that code.
The [manual](../README.md#the-manual) describes the present. Each bug that was fixed has an entry too, in [an index of its own](bugs/README.md).

## Ordering

- [Timeouts, skipping and pace in Simplex](consensus-timing.md)
- [When a slot comes](slot-pace.md) (under a light load, replaced by [slots that follow events](light-load.md))
- [When a gateway seals](beat.md)
- [Slots that follow events under a light load](light-load.md)
- [Waiting less for a leader that has gone quiet](paused-leaders.md)
- [What a lost leader and its return cost](lost-leaders.md)
- [Where the time goes while machines fail](tails-of-faults.md)
- [What the slowest bundles at peak wait for](peak-tail.md)
- [Why slots stay at 16 ms, and bundles skip a stream's pause](elastic-beat.md)
- [What a slot costs the sequencers](sequencer-cpu.md)
- [Short rounds for many chains](short-rounds.md)
- [What small sections cost in storage](small-sections.md)
- [What an idle chain costs a sequencer](idle-chains.md)
- [What a sequencer stores, and how it starts](sequencer-storage.md)
- [MACs in place of signatures between nodes](macs.md)
- [Changing the registry through the log](registry-in-the-log.md)
- [Changing members through the log](members.md)
- [Three zones that bear the loss of one](three-zones.md)
- [Each zone feeds its own executors](zone-feeds.md)
- [A zone's power cut](a-zones-power-cut.md)
- [Folders that show the design](folders.md)
- [Clocks that jump](clock-jumps.md)
- [A gap of over an hour between slots](long-gaps.md)
- [Catching up over a slow link](catching-up.md)
- [A sequencer that votes before it has the past](leaping.md)
- [Giving up old slots that no sequencer has](lost-slots.md)
- [Taking back lost slots, and other tests on real processes](bugs/lost-slots-taken-back.md)
- [What a node's return costs](returns.md)
- [Trains: propose on a hint, vote on the proof](trains.md), [their review](trains-review.md), [trains at the peak](trains-at-peak.md), and [on separate machines](trains-on-a-fleet.md)
- [Ten times the peak, in turn with 0.5.0](against-the-release-on-a-fleet.md)
- [The peak for minutes, on the production page's layout](peak-for-minutes.md)
- [Where the time goes](where-the-time-goes.md), at the peak
- [What the later fixes of 0.7.0 cost at the peak](cost-of-the-fixes-at-peak.md)
- [Lean trains, and a vote for each beat's batches](lean-trains.md)
- [One mode for each view, one vote for a whole train, and paired trains](modes-and-paired-trains.md)
- [What packs cost the peak](packs-at-the-peak.md), and shorter beats once more
- [Across regions: a lead that lasts](lasting-leader.md)
- [Committees of 31 and 100](large-committees.md)
- [A brief in place of the overview](briefs.md)
- [Serving followers without holding up a vote](feed-and-voter.md)
- [Upgrades without an outage](upgrades-without-an-outage.md)

## Storage

- [A grown group's past](a-grown-group-and-its-past.md)
- [How a storage node knows what it owes](storage-node.md) (its rebuild before signing was replaced by [a backfill](storage-backfill.md))
- [Storage groups](storage-groups.md)
- [What makes a sync cheap](fsync.md)
- [Durable writes with no thread that waits](direct-writes.md)
- [Moving history off the disk](archive.md)
- [One scrub of the archive, with a budget](scrub-budget.md)
- [A storage node whose return does not depend on the log's age](storage-backfill.md)
- [How many nodes may depend on one archive](shared-archives.md)
- [Who checks that a node can be replaced](guarding-replacements.md)
- [History in certified packs](packs.md)
- [Packs in lots of 128 MiB](packs-in-lots.md)
- [What a byte costs storage](cost-of-a-byte.md)
- [Freeing blocks without holding up syncs](freeing-blocks.md)

## Bundles

- [Making a slot cost what changed in it](resolution-core.md)
- [Limits on unresolved work](resolution-limits.md) (its queue at a held key was replaced by [groups](groups.md))
- [Queues that fed themselves](waiting.md)
- [Many legs on one held key](groups.md)
- [Claims that nobody has funded](claims.md)
- [Amounts that follow the run](open-amounts.md)
- [Bundles on hot keys](hot-keys.md)
- [Tickets for hot keys](tickets.md)
- [Two busy chains in one bundle](two-busy-chains.md) (its pacing at the gateway was replaced by [tickets](tickets.md))
- [Time and versions must not go back for a call](time-and-holds.md)
- [A sender's order is signed](senders-order.md)
- [A bound on remembered ids, in the rules](bound-on-ids.md)
- [Withdrawing from a bundle whose chain is dead](withdrawals.md)
- [A query's answer as a message](answers.md)

## Executors and state

- [Where the executors' time goes](executor-cpu.md) (its way to spare the third executor was replaced by [the standby](standby.md))
- [What is left in the executors once their notes are cheap](after-the-note.md)
- [Huge pages, and how little else is left in an executor](huge-pages.md)
- [Fresh memory](fresh-memory.md)
- [The burst of the executors](burst-of-executors.md)
- [What held up a busy chain's slots](stalls-of-a-busy-chain.md)
- [What a whole kind of an executor's work is worth](executor-bounds.md)
- [Why a chain that was half busy fell behind for good](late-reports.md)
- [What a call costs a replica](cost-of-a-call.md)
- [How fast one chain can go](one-chain.md) (its decision against [calls in parallel](parallel-calls.md) was reversed for costly calls)
- [The executor's turn, and the standby](standby.md)
- [Pushing sections against pulling them](executor-pushes.md)
- [Queries run in rounds between slots](executor-reads.md)
- [Executors save segments, not keys](executor-checkpoints.md)
- [Each gateway gets its own outcomes](outcome-excerpts.md)
- [Outcomes are kept for good](history.md)
- [Reading history from a far archive](archived-history.md)
- [An executor's index in the archive](archived-index.md)
- [The state and its tree](state-tree.md)
- [A chain bounds its own growth](state-and-writes.md)
- [State on disk](state-on-disk.md)
- [Calls in parallel](parallel-calls.md)
- [A rush on one market](rush-on-one-market.md)
- [Where the time goes in a rush](rush-at-the-limit.md)
- [Trimming a rush](rush-trims.md)
- [Taking work off a busy chain's thread](rush-thread.md)
- [The return from a crash](return-from-a-crash.md)

## Gateways

- [The gateway in parts, and overload in three rules](gateway.md) (its rules were replaced by [one admission](one-admission.md))
- [One queue for each chain, and one kind of window](one-admission.md)
- [Shedding a lagging chain](admission.md) (replaced by [one admission](one-admission.md))
- [More load than the network can carry](overload.md) (replaced by [one admission](one-admission.md))
- [A gateway refused work because of its own pause, or of another chain's flood](pauses-and-floods-at-a-gateway.md) (the admission that it mends was replaced by [one admission](one-admission.md))
- [A gateway's memory](gateway-memory.md)
- [Where a gateway spends its time](gateway-loop.md)
- [What all roles share: messages, wakeups and signatures](cost-of-a-message.md)
- [Gateways leave executors' signatures to the client](unchecked-signatures.md)
- [Room for many clients](connections.md)
- [What a crowd costs a gateway](cost-of-a-crowd.md)
- [A light client's start](light-start.md)
- [Watches for many users](watches.md)
- [Resending batches without a storm](gateway-resends.md)
- [Reads are asked ahead of their slot](reads-ahead.md)
- [Who may use a gateway](access.md)
- [Sponsors' passes](passes.md)
- [Heavy neighbours on real processes](neighbours.md)

## Clients and tools

- [One paced stream to each gateway](client-stream.md)
- [When the client leaves a gateway](client-failover.md) (partly replaced by [one way to try again](spares.md))
- [One kind of spare, and gateways that stutter](spares.md)
- [Leaving a slow gateway](slow-gateways.md)
- [One gateway for a signer whose bundles wait](one-gateway-for-a-signer.md)
- [A sender's order as one state machine](order-as-one-state-machine.md), and [in TypeScript](order-in-typescript.md)
- [Reaching a gateway from ordinary places](reaching-a-gateway.md)
- [Observers](observers.md)
- [Judging statements by current keys](current-keys.md)
- [Proving that a bundle did not commit](proven-aborts.md)
- [A TypeScript client that verifies](typescript-client.md)
- [An account's history](account-history.md)
- [One command line for every chain](command-line.md)
- [An explorer that costs the same for any number of viewers](explorer.md)
- [One verdict on the network's health](one-verdict.md)
- [What an author installs](installing.md)
- [Running in Kubernetes](kubernetes.md)

## Applications

- [Keeping applications from breaking the rules](application-api.md)
- [The JSON of applications](application-json.md)
- [Keeping a table's layout fixed](table-layouts.md)
- [Migrating a chain's state](migrations.md)
- [Accounts apart from their keys](accounts.md)
- [New chains are closed until they have their keys](closed-chains.md)
- [Assets](assets.md), and [one kind of money on every chain](one-kind-of-money.md)
- [The port](port.md)
- [Two faults of the port's cap that stay](port-caps.md)
- [Sessions with payees and periods](limited-sessions.md)
- [Scheduled calls](scheduled-calls.md)
- [Errands: programs as parties](errands.md)
- [The order book in keys and values](order-book.md)
- [A market is closed out before it runs into debt](close-out.md)
- [Dealing cards on a chain without secrets](card-deal.md)
- [EVM chains](evm.md)
- [An EVM chain's server](evm-server.md)
- [Several servers for one EVM chain](evm-several-servers.md)
- [One signer's bundles on EVM chains](evm-hot-signers.md)
- [The speed of an EVM chain](evm-speed.md)
- [Floods of EVM chains that are still open](evm-floods.md)

## Recovery

- [Eras](eras.md)
- [Signed acts end the stalls that were for good](acts.md)
- [Power cuts on separate machines](power-cuts.md)

## Formats and versions

- [Version 7 of the rules](version-7.md)
- [Decoded values own their bytes](borrowed-bytes.md)
- [One small codec between nodes, Protobuf at the edge](encoding.md)
- [Fixtures of the stored formats](fixtures.md)
- [Versions of the rules, and a bound on reports](rules-versions.md) (old versions have since [left the live code](frozen-rules.md))
- [Version 2 was pinned before any fix](pinning-version-2.md)
- [Freezing version 4](freezing-version-4.md)
- [Old rules leave the live code, and execution gets three seams](frozen-rules.md)
- [The formats of version 4](formats-of-version-4.md)
- [Version 5 of the rules](version-5.md)
- [Version 6 of the rules](version-6.md)
- [Programs of 0.4.0 and earlier are no longer served](old-programs.md)
- [Clients that outlive a version of the rules](clients-that-outlive-rules.md)

## Processes, links and regions

- [Many chains in one executor](shared-executors.md)
- [Cores, and what it costs to run 143 of them on one machine](cores-and-hosts.md)
- [One loop, in turns](turns.md)
- [What a signature costs, and the kernel that was not taken](signature-checks.md)
- [Four regions](regions.md)
- [Links that lose packets](lossy-links.md)
- [Liars that slow the log across regions](slow-liars.md)
- [Running ahead: the executor's side](running-ahead.md)
- [Running ahead: the log's side](basis.md)

## Measurements

- [The benchmark's faults and checks](benchmark.md)
- [Traffic that is valid in any order](traffic.md)
- [Measuring cost and stalls](measuring.md)
- [The first working version](baseline.md)
- [The figures of release 0.1.0](first-release.md)
- [The rebuilt main path, measured whole](rebuild.md)
- [What limits capacity](capacity.md)
- [The fault workloads at peak](fault-workloads.md)
- [Half an hour at 25,000 a second](soak.md)
- [A checker whose memory does not grow with the run](sheets.md)
- [Release 0.1.0 on separate machines](scaling.md)
- [Ten times the peak](ten-times-peak.md)
- [Shared executors on separate machines](shared-on-a-fleet.md)
- [What the fixes for version 3 cost at peak](cost-of-the-fixes.md)
- [Figures of earlier commits](earlier-figures.md) (replaced by the last runs)
- [The last runs of release 0.4.0](last-runs.md)

## Tests and reviews

- [One simulator for all four roles](simulator.md)
- [A second checker, written from the manual](second-checker.md)
- [Reviews of safety](review.md)
- [What we assume of libraries and of the disk](assumptions.md)
- [Caveats that were bugs](caveats.md)
- [The checks that had been loosened](loosened-checks.md), and [those of 0.6.0](loosened-checks-of-version-6.md)
- [Do the earlier fixes hold under packs?](old-losses-under-packs.md)
- [Contradictions in the manual](contradictions-in-the-manual.md)
- [The last check of version 3](last-check.md)
- [The last sweep of version 4](last-sweep-of-version-4.md)
- [The last check of version 4](last-check-of-version-4.md)
- [The last check and the last runs of version 6](last-check-of-version-6.md)
- [Four small wrong answers](small-wrong-answers.md)
- [Leads about the gateway and the clients, and what came of them](gateway-leads.md)
- [Leads on applications and the resolution of bundles, and what came of them](leads-in-applications.md)
- [Leads on sequencers and executors, and what came of them](leads-in-ordering-and-execution.md)
- [Leads on storage, archives and operators' tools, and what came of them](leads-in-storage.md)
- [Six known issues that no rule can mend](what-no-rule-can-mend.md)
- [Seven failures in 9,500 new seeds](seeds-past-a-bound.md)
- [Three tests at other seeds, and a check that failed once](tests-at-other-seeds.md)
- [A sweep of trains, packs, zones and upgrades together](sweep-of-version-6.md)
- [Two failures of the simulator that we could not bring back](unexplained-seeds.md)
- [A bundle once expired on a network that had just grown to 400 chains](unexplained-expiry.md)
- [Failures that da203992 left unexplained](failures-left-by-da203992.md)
