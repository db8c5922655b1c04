# Bugs that were fixed

Each entry says how a bug showed, what caused it, and how it was fixed. They are listed by file name. The open ones are in [Known issues](../../docs/reference/known-issues.md).

- [A build began again at every event](a-build-began-again-at-every-event.md)
- [One signer's burst provoked its own refusals](a-burst-provokes-its-own-refusals.md)
- [The test of upgrades took a call that was signed again for a lost one](a-call-signed-again-passed-for-lost.md)
- [A lying chain made an honest gateway call an abort expired](a-chain-stops-the-search.md)
- [One storage node that kept crashing stopped all packs](a-crash-loop-stopped-packs.md)
- [The start of a flood got a starved chain's other callers refused](a-flagged-chain-refuses-transactions.md)
- [A gateway and a chain that lied together could show a later copy's abort](a-gateway-and-a-chain-show-a-later-copy.md)
- [A grown storage group lost its past with its first nodes](a-grown-group-lost-its-past.md)
- [One lane in 64 was a byte shorter](a-lane-of-five-bytes.md)
- [A storage node dropped a record that it owed](a-late-record-was-dropped-though-owed.md)
- [viem gave a leg's call the receipt of an earlier one](a-leg-gets-an-earlier-legs-receipt.md)
- [A flag's list lost all lines but the first](a-list-loses-its-later-lines.md)
- [A locked archive kept a stripe rotten](a-locked-archive-kept-a-stripe-rotten.md)
- [A lowered quota spared the batches that were sealed in its own slot](a-lowered-quota-spared-its-own-slot.md)
- [A lying builder could craft a frame that a later decoder refuses, or an index that fills memory](a-lying-builders-frames.md)
- [A lying executor could hold up an upgrade without being named](a-lying-executor-holds-up-an-upgrade-unnamed.md)
- [During a migration, a sound bundle was called `malformed`](a-migration-makes-a-bundle-malformed.md)
- [Crowded machines that kept up had their beat tripled](a-negative-wish-tripled-the-beat.md)
- [The manual's restore from an archive failed for an added seat](a-new-folder-knows-no-added-seat.md)
- [A chain forgot a number while an earlier call could still be ordered](a-number-is-forgotten-too-soon.md)
- [A quota on a parent control group passed for spare time](a-parents-quota-passed-for-spare-time.md)
- [A pass's rate counted for each gateway and each restart](a-pass-counts-for-each-gateway.md)
- [A gateway forgot the last pause during the next](a-pause-wears-off-the-memory-of-the-last.md)
- [A refused read passed for a lost stripe](a-refused-read-passed-for-a-lost-stripe.md)
- [A resent bundle that gave way on one chain overtook its signer's calls on another](a-resent-bundle-passes-its-own-line.md)
- [A gateway asked a resting standby for provisional results, and got none](a-resting-standby-is-asked-for-provisional-results.md)
- [A shared finalization skipped the check of its epoch](a-shared-finalization-skips-the-epoch.md)
- [A chain that stopped for half a second had bundles refused for good](a-short-stop-refuses-bundles.md)
- [TypeScript said `refused` of a payment that committed, through a signal or a callback](a-signal-brings-anothers-refusal.md)
- [A step of the upgrade kept nodes of 0.5.0 from starting](a-step-of-the-upgrade-keeps-old-nodes-down.md)
- [A busy chain that had stopped took calls for 80 slots, not 26](a-stopped-busy-chain-refuses-late.md)
- [A stripe was not synced after a kill](a-stripe-was-not-synced-after-a-kill.md)
- [A test of links waited for ever](a-test-of-links-hung.md)
- [A chain that waited for verdicts blamed its sequencer](a-waiting-chain-blames-its-source.md)
- [A zone's loss and return refused work](a-zones-loss-refuses-work.md)
- [One executor's zone made `status` fail at every gateway](a-zones-name-blinds-status.md)
- [An abandoned era in the archive spoils a later restore](abandoned-era-spoils-a-restore.md)
- [A busy account outran the history that its follower proves spans with](account-outruns-its-history.md)
- [After a storage node was added, the warning on redundancy never ended](added-storage-never-whole.md)
- [A node that had been down refused an address that another seat had left](address-that-was-left.md)
- [A well storage group hid a failing one from the alerts](alerts-with-storage-groups.md)
- [An audit passed a lost pack from memory](an-audit-passed-a-lost-pack-from-memory.md)
- [An audit read no stripe, and nothing else found rot](an-audit-read-no-stripe.md)
- [A sequencer that lost its disk voted twice](an-emptied-sequencer-voted-twice.md)
- [Answers differed from their description and their generated types](answers-differ-from-their-types.md)
- [The answers of a chain's replicas could miss each other for ever](answers-of-replicas-miss-each-other.md)
- [An executor on a full disk answered without its note](answers-without-a-note.md)
- [An API key with its line end half worked in Go](api-key-line-end.md)
- [Sequencers that are restored from their archives alone stall the new era](archive-of-stalls-a-recovery.md)
- [A sequencer served a lost log's slots from its archive](archive-serves-a-lost-log.md)
- [A node created its archive under a bare mount point](archive-under-a-bare-mount-point.md)
- [A start checked only a sample of the archive](archive-was-only-sampled.md)
- [Three wrong assumptions about buckets](archives-meet-real-buckets.md)
- [A type's own decoder could change a call's arguments](arguments-changed-by-their-decoder.md)
- [A store that was set aside kept its successor from being saved](aside-store-takes-the-room.md)
- [`supply` fails on a large busy chain](audit-outlasts-a-busy-chain.md)
- [`supply` outlasts its slot](audit-outlasts-its-slot.md)
- [An audit passed batches that were on no disk](audit-passes-from-memory.md)
- [`audit` passes a batch whose signers it has not seen](audit-passes-unlisted-signers.md)
- [Filling a gap in history ran past the disk's reserve](backfill-overruns-the-reserve.md)
- [A backlog of scheduled calls stops its chain](backlog-stalls-a-chain.md)
- [The backup of an unfinished restore is restored as complete](backup-of-an-unfinished-restore.md)
- [A backup held every stripe open](backup-opens-every-stripe.md)
- [A backup leaves out a chain that is named `lock`](backup-skips-a-chain-named-lock.md)
- [A bad sector stopped a node, and was put down to the wrong segment](bad-sector-stops-a-node.md)
- [The benchmark called a commit unanswered that its sender had been told](benchmark-calls-a-proven-commit-unanswered.md)
- [A timeout blamed the healthy deciding chain](blamed-decider.md)
- [The first payment after a pause was born expired](born-expired.md)
- [Gateways and storage nodes could not follow sequencers of the next release](briefs-from-a-later-release-are-dropped.md)
- [In a browser on a slow line, a watch downloaded one busy slot again and again](browser-watch-stalls-at-a-busy-slot.md)
- [A bundle file committed with a leg missing](bundle-file-loses-a-leg.md)
- [A bundle was overtaken when a gateway failed beside a stopped chain](bundle-overtaken-beside-a-stopped-chain.md)
- [`bundle --account` paid from another account](bundle-pays-from-another-account.md)
- [A burst from many keys filled a slow chain's window, and shut its callers out](burst-from-many-keys-fills-a-window.md)
- [A burst of calls of `Roots` made sound executors look silent](burst-of-roots.md)
- [The follower of a busy account never caught up](busy-account-never-catches-up.md)
- [A call that was sent in order was overtaken](call-in-order-is-overtaken.md)
- [A transaction passed its sender's bundle in the gateway](call-passes-a-bundle-in-the-gateway.md)
- [A sender's later submission passed an early, large or over-quota one in the gateway](call-passes-a-parked-or-large-one.md)
- [In TypeScript, a call passed one that waited for the registry](call-passes-one-that-waits-for-the-registry.md)
- [Go spent a call's whole timeout at one deaf gateway](call-spends-its-timeout-at-a-deaf-gateway.md)
- [A given-up call without a position ran after its signer's later calls (partly open)](call-without-a-position-runs-late.md)
- [A gateway refused a few calls just after the log's outage](calls-are-refused-just-after-an-outage.md)
- [Go's unary calls outlasted their timeout](calls-outlast-their-timeout.md)
- [Calls that the client could not sign ran after later ones](calls-outside-the-order.md)
- [A cancel passes the order that was sent ahead of it](cancel-passes-its-order.md)
- [A gateway ordered a bundle whose cancel it had read](cancelled-bundle-is-ordered.md)
- [Cancelled reads took all of a gateway's places at the executors](cancelled-reads-fill-an-executor.md)
- [Cancelled reads took all of an observer's places](cancelled-reads-fill-an-observer.md)
- [A caller could ask executors for any number of spans by cancelling watches](cancelled-watches-free-their-turns.md)
- [A session's cap for its chain's unit was shown, and did not bind](cap-for-the-unit-did-not-bind.md)
- [A block that was bad in both copies of the catalog stopped the archiving for good](catalog-bad-in-both-copies.md)
- [A sequencer behind a slow line never caught up](catch-up-on-a-slow-line.md)
- [Catching up needed about twice the line that keeping up takes](catch-up-takes-slots-twice.md)
- [A certificate spent the leader's grace behind the check of another](certificate-waits-out-the-grace.md)
- [A lying chain pushed other chains' outcomes off an account's pages](chain-crowds-others-off-an-accounts-pages.md)
- [`chain run` said "ready" while another program served](chain-run-takes-another-program-for-its-own.md)
- [Precompiles within the budget of gas stalled a chain](cheap-gas-stalls-an-evm-chain.md)
- [The checker failed sound runs](checker-behind-the-manual.md)
- [The checker blamed a bundle that had committed before its chain was killed](checker-takes-a-stale-slot.md)
- [A checkpoint of a lost era split bundles](checkpoint-of-a-lost-era.md)
- [A checkpoint of a state at slot 0 fails without a way on](checkpoint-of-slot-zero.md)
- [Checks failed by chance](checks-failed-by-chance.md)
- [The clients reordered one sender's calls](clients-reorder-a-sender.md)
- [The client libraries signed other values than they were given](clients-sign-other-values.md)
- [A commit was called `unverified` after the clock had jumped](clock-jumps-in-flight.md)
- [An executor whose clock was set back at its start served no final reads](clock-set-back-at-start.md)
- [A clock that was set back while its sequencer was down kept the log behind](clock-set-back-while-down.md)
- [A closed port kept other chains' assets for good](closed-port-strands-other-assets.md)
- [A command failed without an id, and its payment committed](command-hides-a-payment.md)
- [The command line signed other values than it was given](command-line-signs-other-values.md)
- [A command ran after a later one that was started beside it](commands-at-once.md)
- [A call that had committed through another client still stopped its signer](commit-through-another-client.md)
- [A bundle that committed got no answer while one of its chains was down](commit-without-an-answer.md)
- [A committed payment's resend got `no_pass` while its chain was down](committed-call-gets-no-pass.md)
- [Compacting could take the room that the index needs](compacting-ignores-the-reserve.md)
- [An early conflict blamed a call that was never made](conflict-blames-a-call-never-made.md)
- [The Go client spent its whole timeout at a congested gateway](congested-gateway-takes-the-timeout.md)
- [On a contended chain, a later Take used up the funds of a transaction that waited](contended-take-passes-a-waiting-transaction.md)
- [A contract could close while its port was open](contract-closes-on-an-open-port.md)
- [Putting all sequencers' clocks right takes up to a minute to count](corrected-clocks-are-doubted.md)
- [A courier ran on without a key or a pass](courier-outlives-its-key.md)
- [An errand's courier passed for the payer](courier-passes-for-the-payer.md)
- [A sequencer that crashed just after its change of key never came back](crash-after-a-new-key.md)
- [A cursor from slots that were given up never worked again](cursor-in-lost-slots.md)
- [A gateway that had missed a takeback served the new results](cursor-misses-a-takeback.md)
- [One caller's slow queries kept all others from that query](cut-off-queries-were-free.md)
- [One bad byte stopped all of an observer's new feeds](damaged-change-stops-new-feeds.md)
- [An archived file with one bad record could go without being missed](damaged-file-goes-unmissed.md)
- [One damaged bit stalled a link for minutes](damaged-length-stalls-a-link.md)
- [A dead chain's bundles hold a pool on another chain (open)](dead-chain-holds-a-pool.md)
- [Dead nodes hid a lost pack, and could not be replaced](dead-nodes-hide-a-lost-pack.md)
- [A deciding leg waits past its turn, and its chain is blamed](decider-waits-past-its-turn.md)
- [A call that a liar had declined or called saved ran after a later one](declined-by-a-liar-runs-late.md)
- [`account` said that keys stay as they are, after a change that could still commit](declined-key-change-called-undone.md)
- [`account replace` said that keys stay as they are, and they then changed](declined-key-change-is-said-to-have-failed.md)
- [Arguments within the limits ran executors out of memory](decoded-arguments.md)
- [On a busy machine one caller's long requests made a gateway unavailable (partly open)](decoding-starves-the-gateway.md)
- [The default EVM id let transactions replay between networks](default-evm-id-replays.md)
- [A slot that deleted much of the state copied it twice](deletes-copy-the-state.md)
- [Deletes load all their old values from a state on disk](deletes-load-a-state-on-disk.md)
- [A deposit went to an account that nobody can sign for](deposit-to-an-account-without-a-key.md)
- [A description picks other embedded fields than answers have](description-picks-other-fields.md)
- [Nodes that had missed lost slots never came back](down-during-lost-slots.md)
- [A submission's own draft built to another id, in TypeScript](draft-builds-to-another-id.md)
- [Signatures of a drill counted on the real network](drill-signatures-were-real.md)
- [A drill writes to the real archive](drill-writes-to-the-real-archive.md)
- [A drill's guardian vetoed every statement of the real port](drills-guardian-vetoes-the-real-port.md)
- [A drill's permits and authorizations were valid on the real network](drills-permit-counts-for-real.md)
- [An Ethereum transaction of a drill was valid on the real network](drills-transaction-counts-for-real.md)
- [A dropped block's outcomes were signed again, under an amendment that it lacked](dropped-block-is-signed-under-a-later-amendment.md)
- [A sound archive was reported as damaged](dropped-segments-called-damaged.md)
- [A dry run in TypeScript took a leg that it could not decode for one that passed](dry-run-drops-a-leg.md)
- [A dry run misjudges an open amount](dry-run-misjudges-an-open-amount.md)
- [A dry run passed a call that fails](dry-run-misses-a-refusal.md)
- [A dry run passed a call that a full state refuses](dry-run-passes-on-a-full-state.md)
- [A dry run passed a call on a suspended chain](dry-run-passes-on-a-suspended-chain.md)
- [A test's timers crashed the race detector](due-timers-crash-the-race-detector.md)
- [A sequencer's early copies were never read, and a restore passed over a lost segment](early-copies-were-never-read.md)
- [Positions that were taken early failed payments on a healthy network](early-positions-fail-payments.md)
- [A call that was signed early ran after a higher number](early-signed-call-runs-late.md)
- [One submission was stored 50 times, past all quotas](early-submission-is-stored-again.md)
- [Three edges of the clients' input](edges-of-client-options.md)
- [An edited plan looked unchanged](edited-plan-looks-unchanged.md)
- [An archive that was emptied under a running node counted as held](emptied-archive-counts-as-held.md)
- [Storage nodes that were emptied together waited for each other](emptied-nodes-wait-for-each-other.md)
- [An emptied sequencer with an archive never got its past back](emptied-sequencer-never-backfills.md)
- [An empty signer or decider stood for the default](empty-name-stands-for-the-default.md)
- [Sealing a segment of 0.1.0 wrote into a block with synced records](end-mark-beside-synced-records.md)
- [A storage node with tiny segments rewrote one batch for ever](endless-rewrite.md)
- [A recovery kept slots that its only survivor then forgot](era-forgets-fetched-slots.md)
- [An erased key stayed on a disk that copies on write](erased-key-stays.md)
- [An errand committed after a final block had shown it as lapsed](errand-commits-after-its-end.md)
- [A session passed its cap and payees by an errand](errand-passes-a-sessions-limits.md)
- [Balances and simulations still showed an errand as lapsed that then committed](errand-still-commits-after-a-view-said-lapsed.md)
- [`eth_createAccessList` listed accounts that are warm already](evm-access-list-with-authorities.md)
- [Receipts took an EVM server's memory before it was counted](evm-answers-outgrow-memory.md)
- [A call that an EVM server's rollback cut short looked like a refusal](evm-call-cut-by-a-rollback.md)
- [One caller took all of an EVM server's room](evm-caller-takes-all-room.md)
- [An EVM server's callers shared their limits](evm-callers-share-their-limits.md)
- [`sendBundle` did not tell that a call in `then` had failed](evm-failed-then-untold.md)
- [`sendBundle` showed a leg without its result, and did not say why](evm-leg-from-the-log.md)
- [Two legs of one signer swapped their logs](evm-legs-swap-their-logs.md)
- [`eth_call` ignored an override of a precompile's code](evm-override-of-a-precompile.md)
- [An EVM server said ready, and answered from the past](evm-server-answers-from-the-past.md)
- [A lying EVM server chose the network that a wallet signed for](evm-server-chooses-the-network.md)
- [An EVM server exited after a power cut](evm-server-exits-after-a-power-cut.md)
- [After one failed sync an executor never saved again](executor-never-saves-again.md)
- [An executor would not start once another chain had listed its key](executor-takes-another-chains-seat.md)
- [Executors went on from a state that was not of a restored log](executors-ahead-of-the-log.md)
- [Executors answer while the sequencers are on old disks](executors-talk-beside-old-disks.md)
- [One caller's expired submissions made others' reads fail](expired-calls-starve-reads.md)
- [An expiry of 0 was never answered, and enough of them closed a gateway](expiry-of-zero.md)
- [The explorer showed an aborted payment as committed](explorer-believes-one-chain.md)
- [The explorer named the first chain for a disputed abort](explorer-blames-a-chain-for-a-dispute.md)
- [The explorer gave one leg's refusal to all](explorer-blames-one-leg.md)
- [A history's row blamed the receiver for the payer's overdraft](explorer-blames-the-receiver.md)
- [The explorer called a deciding leg late that never had to run](explorer-calls-a-decider-late.md)
- [The explorer said that an account had signed nothing while its chain was down](explorer-denies-a-down-chains-history.md)
- [The explorer denied a committed payment while storage was down](explorer-denies-an-id-without-storage.md)
- [One visit to an account's page ended the gateway](explorer-ends-the-gateway.md)
- [A tap froze the explorer's list](explorer-freezes-after-a-tap.md)
- [An account's page left out assets](explorer-hides-assets.md)
- [An account's page was green during an outage](explorer-is-green-in-an-outage.md)
- [A memo could reorder the explorer's text](explorer-keeps-direction-overrides.md)
- [The explorer listed a burst of payments twice](explorer-lists-a-burst-twice.md)
- [The explorer missed aborts](explorer-misses-aborts.md)
- [The explorer showed outcomes on several pages](explorer-repeats-outcomes.md)
- ["Older" skipped a silent chain's outcomes](explorer-skips-a-silent-chain.md)
- [The explorer left out payments of assets](explorer-skips-asset-payments.md)
- [Dead ends and stale words in the explorer](explorer-small-faults.md)
- [A holder strayed to a key for which its sender's later call had failed](failed-call-passes-a-holder.md)
- [One failed login ended the indexer](failed-login-ends-the-indexer.md)
- [A stranger's failing errands and dry runs stopped everybody else's](failing-errands-starve-others.md)
- [Legs that are going to fail fill the queue at a key](failing-legs-fill-a-queue.md)
- [Strangers' false claims fill the queue at a key](false-claims-fill-a-queue.md)
- [A key without funds made an untrusted chain's payments abort](false-claims.md)
- [One lying chain kept an abort or an expiry from its sender for ever](false-places-put-an-ending-off.md)
- [A chain that had left the bank was told that its calls fail](false-warning-of-a-taken-name.md)
- [Across regions a bundle timed out though its chains were up](far-bundles-timed-out.md)
- [A courier or server far from its gateway served few sound errands and bundles](far-couriers-let-sound-errands-lapse.md)
- [A far sequencer never catches up after a restart](far-sequencer-never-catches-up.md)
- [A fast clock paid on a stream that began in an outage](fast-clock-after-an-outage.md)
- [A fast clock had a burst overtaken on a healthy network](fast-clock-overtakes-a-burst.md)
- [Fast clocks on fewer than a quorum moved the log's time](fast-clocks-move-the-log.md)
- [An error in node.toml kept revoked API keys working](faulty-settings-hold-back-revocation.md)
- [The fence missed slots without batches](fence-misses-slots-without-batches.md)
- [`Fetch` counted entries that executors skip](fetch-counts-skipped-entries.md)
- [Archived files that were put back raised no second alarm, and a file of zeros raised one at each start](files-put-back-raise-no-second-alarm.md)
- [A filter's refused poll lost its logs](filter-loses-logs.md)
- [The Go client called `Final` twice](final-is-called-twice.md)
- [A shared executor's first chain kept all its memory](first-chain-keeps-all-memory.md)
- [The Go client's first call failed at a round trip of over 3 s](first-connection-on-a-very-slow-line.md)
- [A storage node on a copy of its first folder was ready while a lying gateway hid its receipt](first-folder-hides-a-receipt.md)
- [The first KZG call stopped a chain for seconds](first-kzg-call-stops-a-chain.md)
- [Fixes left some tests weaker than they were](fixes-weakened-their-tests.md)
- [A flood past a quota was not slowed over HTTP/2, or on a stream](flood-past-a-quota.md)
- [A sequencer's journal has a floor that nothing proves](floor-without-its-finalization.md)
- [A follower joined a second log to the first](follower-joins-a-second-log.md)
- [A follower waited up to 24 s at a gateway that had gone deaf](follower-keeps-its-patience.md)
- [A follower panicked when a recovery lost its chain](follower-of-a-lost-chain-panics.md)
- [Followers ended, or fell behind for good](followers-end-or-fall-behind.md)
- [Followers of one large slot ended an observer](followers-kill-an-observer.md)
- [Followers misjudged a refused upgrade](followers-misjudge-a-refused-upgrade.md)
- [Followers of a suspended chain never got its last outcomes](followers-of-a-suspended-chain.md)
- [A forfeit before the give-up does not mend its chain](forfeit-before-the-give-up.md)
- [After a forfeit, an errand that had committed lapsed too](forfeit-lapses-a-committed-errand.md)
- [A forfeit made scheduled calls anew, and their errands paid twice](forfeit-pays-errands-twice.md)
- [A forfeit placed an errand after its bundle, and it paid twice](forfeit-places-an-errand-after-its-bundle.md)
- [A forfeit ran calls at other times, so an errand lapsed though its bundle stood](forfeit-runs-calls-at-other-times.md)
- [A forfeited leg was shown as committed](forfeited-leg-shown-as-committed.md)
- [A forgotten flag made a drill real](forgotten-flag-makes-a-drill-real.md)
- [A final slot that all sequencers had forgotten could be missed by a read](forgotten-slot-passes-the-barrier.md)
- [Two formats changed after they had been released](formats-changed-after-their-release.md)
- [Whoever could make a contract call the system contract owned it](forwarded-call-takes-a-contract.md)
- [A restore dropped archived payments, since earlier ones had stayed behind](freed-padding-leaves-a-hole-in-the-archive.md)
- [An indexer that froze within a statement held up its standby](frozen-indexer-holds-up-its-standby.md)
- [With two far sequencers, a frozen near one slowed the log to 4 slots a second](frozen-sequencer-slows-the-log.md)
- [An account with a full balance blocked a market](full-balance-blocks-a-market.md)
- [A block with very many logs stopped a filter for ever](full-block-stops-a-filter.md)
- [A tool that pages by blocks stuck at a full one](full-block-stops-a-search-of-logs.md)
- [A full disk ended an executor on a file system that copies on write](full-btrfs-ends-an-executor.md)
- [A store panicked if only a sync found the disk full](full-disk-at-a-sync.md)
- [A disk that was full to the last byte could move nothing to its archive](full-disk-cannot-write-the-catalog.md)
- [One full storage group hid the other gateways' refusal](full-group-hides-a-refusal.md)
- [A full state kept a trader from cancelling](full-state-blocks-a-cancel.md)
- [A full state refuses some payouts of `cards`, and a close-out](full-state-blocks-a-payout.md)
- [A full state kept a card player from revealing](full-state-blocks-a-reveal.md)
- [TypeScript ran a further call on another chain than it named](further-call-runs-on-another-chain.md)
- [Bytes that were no submission got other callers refused](garbage-takes-the-intake.md)
- [A gateway that was behind gave final refusals](gateway-behind-refuses-for-good.md)
- [An emptied storage node was ready while a lying gateway hid its receipt](gateway-hides-a-receipt.md)
- [A gateway was ready without a quorum of storage](gateway-ready-without-storage.md)
- [A gateway served outcomes that were taken back](gateway-serves-what-was-taken-back.md)
- [The Go client stayed at a gateway that saved, and gave no outcomes](gateway-that-only-saves.md)
- [TypeScript signed arguments without a class's getters](getters-left-out.md)
- [A give-up stopped a chain whose late state only one executor had](give-up-stops-a-chain.md)
- [Giving up a batch can void an outcome that was told](give-up-voids-a-told-outcome.md)
- [A batch that was given up kept bundles from any answer](given-up-batch-keeps-a-bundle-open.md)
- [One declined call hindered its signer for eleven minutes](given-up-call-binds-too-long.md)
- [Cancelled reads grew a gateway while no slot came](given-up-reads-grow-a-gateway.md)
- [A Go draft of a submission with a zero salt built to another id](go-draft-with-a-zero-salt.md)
- [After a recovery, a give-up emptied a confirmed batch of a kept slot](going-back-forgets-what-was-answered.md)
- [Going back after lost slots deleted a chain's only state](going-back-wipes-the-only-state.md)
- [A hand-over that one sequencer saw final stopped the log](handover-seen-by-one.md)
- [Calls that were given up left a debt that every watcher waited out](hang-ups-leave-a-debt.md)
- [A healthy network said that too few nodes answer](healthy-nodes-called-silent.md)
- [In TypeScript, calls for a stopped chain held up their signer's others](held-call-holds-other-chains.md)
- [A held view gives a proof that does not verify](held-view-gives-a-false-proof.md)
- [An account in hex funded two that nobody has](hex-account-funds-nobody.md)
- [An executor deleted history that it could not read just then](history-deleted-after-a-failed-read.md)
- [The history of the zero account listed everyone's](history-of-the-zero-account.md)
- [A holder went back to a key of its old forecast, over a later call](holder-returns-to-its-forecast.md)
- [Shards reached the archive out of order again](holes-in-archived-shards.md)
- [Backups without their node's past are called whole](hollow-backup-called-whole.md)
- [An honest decline stopped a signer on healthy chains](honest-decline-stops-a-signer.md)
- [Legs far over 16 KiB got tickets, and then aborted as `busy`](huge-legs-at-a-hot-key.md)
- [No node started under `ulimit -v 2000000`](huge-pages-pass-a-limit-on-addresses.md)
- [Executors whose disks hung looked healthy](hung-executors-look-healthy.md)
- [An idle chain's "not found" took 150 ms, so a test held only for its seed](idle-chain-answers-a-lookup-late.md)
- [One idle chain makes a plan keep slots without batches](idle-chain-spoils-a-restore.md)
- [Idle HTTP/2 connections held all large windows](idle-connections-hold-windows.md)
- [Idle followers of accounts overloaded history](idle-followers-overload-history.md)
- [One flipped bit in the index hung a storage node](index-rot-hangs-a-node.md)
- [Large values took gigabytes of the indexer's memory](indexer-batches-without-a-size.md)
- [The indexer hung for 16 minutes when its database's address vanished](indexer-hangs-on-a-vanished-database.md)
- [The indexer took its PostgreSQL connection to be its own, and to end with it](indexer-relies-on-its-connection.md)
- [`chain inherit` gave an account back to its retired first key](inherit-brings-a-retired-key-back.md)
- [`chain inherit` left a replaced key in place, and let a chain's owner take accounts](inherit-leaves-a-replaced-key.md)
- [`chain inherit` left replaced keys at work, and its false calls hindered accounts](inherited-keys-never-gave-way.md)
- [A transfer failed as `insufficient` after the credit that covered it](insufficient-after-a-credit.md)
- [An interrupted watch looked complete](interrupted-watch-exits-0.md)
- [Arguments arrived as other values than were signed](json-changes-values.md)
- [A key that is replaced during a registration owns its account on the new chain](key-replaced-during-a-registration.md)
- [Callers without a key shut out those with one](keyless-callers-shut-keys-out.md)
- [Pages skip keys that are not UTF-8](keys-that-are-not-text.md)
- [A command that was killed left an empty key file](killed-while-creating-a-key.md)
- [A lagging chain's notes replaced the proof of a later slot](lagging-chain-replaced-the-proof.md)
- [A view showed a lapse through an unlisted account, and a stranger's list made others stale](lapse-shown-through-an-unlisted-account.md)
- [A proof of expiry could pass its limit](lapse-too-large.md)
- [A gateway asked again and again for answers that were on their way](large-answers-asked-for-again.md)
- [One caller's large legs delayed all others'](large-legs-share-one-room.md)
- [Small calls that emit much ran executors out of memory, and open amounts passed the state's limit](large-outcomes.md)
- [Large packs fell behind the log without a bound](large-packs-fell-behind.md)
- [Rewrites of large values dropped a slot that was being read](large-rewrites-drop-a-read-slot.md)
- [The last repair of an idle storage node could crash it](last-repair-panics.md)
- [Aborts with a dead chain came late on saturated cores](late-aborts-on-busy-cores.md)
- [Scheduled calls are late or out of order](late-alarms.md)
- [A client read the log for minutes, while a late chain had its answer](late-chain-is-not-asked-again.md)
- [A late resend had no ending while a chain was down](late-expiry-unproven.md)
- [A restore between the plan and its submission stalls the new era](late-restore-stalls-a-recovery.md)
- [A spare that had lost could panic the Go client](late-spare-panics-the-client.md)
- [A gateway whose turn came late refused every chain's work](late-turn-refuses-all-chains.md)
- [A late upload replaced a verified segment by an empty file](late-upload-empties-a-segment.md)
- [A later disk's files hid the seat's earlier ones from a restore](later-disk-hides-archived-batches.md)
- [A call failed for funds that its sender's later call had taken](later-take-and-a-stranger.md)
- [A later Take used up the funds of a middle call, when the first took more than it had claimed](later-take-starves-the-middle-call.md)
- [A read at `latest` lagged another server's receipt](latest-lags-another-servers-receipt.md)
- [A leap dropped the only copy of a confirmed call](leap-drops-the-only-copy.md)
- [A sequencer leapt into a second log](leap-into-a-second-log.md)
- [A sequencer that a recovery had left out destroyed its later slots](left-out-sequencer-drops-its-slots.md)
- [A leg failed as `insufficient`, though no final balance had lacked the funds](leg-fails-though-funds-never-lacked.md)
- [A leg's call passed for the wallet's own transaction](leg-passes-for-a-transaction.md)
- [Transactions of types 0 and 1 came back with another hash and sender](legacy-transaction-is-altered.md)
- [In the lending example one user took another's supply and fees](lend-takes-suppliers-money.md)
- [Emptying a storage node beside a liar lost a saved batch](liar-and-an-emptied-node.md)
- [Two liars that showed the others different blocks kept the log slow](liars-that-split-the-voters.md)
- [A folder archive took nothing beneath a link](linked-folder-takes-nothing.md)
- [A node died once the reader of its log had gone](log-reader-ends-a-node.md)
- [Logs from a receipt's block failed at a server that lagged](logs-from-a-receipts-block.md)
- [`exit` returned no deposit through an ordinary provider](logs-in-ranges-that-a-node-refuses.md)
- [An errand's lone leg on another chain did not decide](lone-leg-of-an-errand-does-not-decide.md)
- [Both clients gave up a read's answer that was still arriving](long-answer-is-given-up.md)
- [A sequencer that was long down read every missed slot before it voted](long-down-sequencer-reads-every-slot.md)
- [One long error text made a chain's reports unreadable](long-error-text.md)
- [TypeScript never finished a long reading of the log](long-inquest-is-begun-again.md)
- [A user's long key stopped the manual's own migration](long-key-stops-a-migration.md)
- [A range of lost slots that was too long was believed](long-range-loses-sound-slots.md)
- [Long reads timed out on a thin line, or waited out a congested gateway](long-reads-on-a-slow-line.md)
- [A lookup just after a gateway's start said that too few executors answer](lookup-after-a-gateways-start.md)
- [`lookup` said of a committed payment that it was not ordered, or safe to build again](lookup-denies-a-payment.md)
- [`harborline lookup` called a scheduled call malformed](lookup-fails-on-a-scheduled-call.md)
- [The API's `Lookup` gave an abort no reason](lookup-gives-an-abort-no-reason.md)
- [A lookup waited for a batch that was given up](lookup-waits-for-a-given-up-batch.md)
- [A lookup could return neither an outcome nor an error](lookup-with-no-outcome-and-no-error.md)
- [One caller's lookups took all of an executor's searches](lookups-fill-an-executor.md)
- [Lookups of a large outcome took all of a gateway's cores](lookups-take-all-cores.md)
- [A query that looped kept a shared executor's seat from starting again](looping-query-keeps-a-seat-down.md)
- [`loss` advised a step that lost payments which an executor still had](loss-advises-a-needless-forfeit.md)
- [`loss show` said that a chain keeps effects which no executor had](loss-claims-effects-are-kept.md)
- [`loss show` waited for dead nodes at each question](loss-show-waits-for-the-dead.md)
- [Lost batches next to lost slots cannot be given up](loss-stalls-at-lost-slots.md)
- [A storage node counted as holding an archive that it had lost](lost-archive-counts-as-held.md)
- [One lost batch stopped every chain for good](lost-batch-stops-every-chain.md)
- [An observer panicked when a recovery lost its chain](lost-chain-panics-an-observer.md)
- [After a restore, a lost hand-over in one `registry` stopped the log past the manual's remedy](lost-handover-outlives-the-remedy.md)
- [Lost history that was larger than the room was never replaced](lost-history-larger-than-the-room.md)
- [Getting lost history again needed twice its room](lost-history-needs-twice-the-room.md)
- [A lost piece was never copied again, and a restore stopped at the hole without a word](lost-piece-is-never-copied-again.md)
- [A lost slot looked like an outage](lost-slot-looks-like-an-outage.md)
- [An emptied storage node waited for a lost slot](lost-slots-hang-an-emptied-node.md)
- [Taking back lost slots lost data](lost-slots-taken-back.md)
- [Followers kept the results of a takeback that a recovery had lost](lost-takeback-is-missed.md)
- [A rollback gave followers of 0.4.0 a cursor that they could not read](lost-takeback-lengthens-old-cursors.md)
- [Packs in lots crashed a node after a hung upload, and could end at different slots](lots-trusted-uploads-and-empty-slots.md)
- [Lowering a flooded chain's quota stopped all chains](lowered-quota-stops-all-chains.md)
- [A lowered quota was ignored for many seconds when slots were slow](lowered-quota-with-slow-slots.md)
- [A lying gateway could add or move a node, or choose a storage group, at the worst time](lying-gateway-skips-checks-of-members.md)
- [With 200 callers on a hot key, valid bundles were saved and then aborted](many-callers-overfill-a-hot-key.md)
- [Many lost batches and a silent node still stopped every chain](many-lost-batches-stop-every-chain.md)
- [A loss in the archive was reported again at every start](mended-loss-is-reported-again.md)
- [A migration copies all the large values that it deletes](migration-copies-large-values.md)
- [A migration ran twice, or never](migration-twice-or-never.md)
- [A migration sees the time move, and schedules calls that do not exist](migrations-time-and-schedules.md)
- [After a missed report, a leg failed for funds that a later call had taken](missed-report-starves-the-middle-leg.md)
- [Restored sequencers begin a second log by themselves](moved-backup-runs-by-itself.md)
- [The earliest end that a plan named stalled a healthy chain](named-end-stalls-another-chain.md)
- [A near link that had once seemed far stayed striped](near-link-stays-striped.md)
- [An executor that its chain needed kept its slow pace](needed-executor-keeps-its-slow-pace.md)
- [A chain that joined a shared executor changed an older chain's time zone](neighbour-changes-a-chains-zone.md)
- [A new index deleted the shards of lost slots](new-index-deletes-shards-of-lost-slots.md)
- [A new index forgot batches, and the node was ready](new-index-forgets-batches.md)
- [A new index undid the repair of archived rot](new-index-undoes-a-repair.md)
- [After lost slots, no storage node got ready once all had new indexes](new-indexes-beside-lost-slots.md)
- [After a change of its key, a storage node fetched and archived its past again](new-key-refetches-the-archive.md)
- [A sequencer with a new key waits in the era that seats it](new-key-waits-in-its-own-era.md)
- [New results stopped a chain that had asked for the time](new-results-stop-at-an-alarm.md)
- [A release with a newer client format would have refused its own log](newer-format-refuses-earlier-switches.md)
- [A sequencer with the lost log stopped a restored one for good (partly open)](newer-sequencer-stops-a-restored-log.md)
- [`sudo harborline member new-key` took a node down](next-key-made-by-root.md)
- [A passing lack of descriptors failed a log for good](no-descriptors-fail-a-log.md)
- [An executor could not start on a full disk after a power cut](no-room-for-the-mark.md)
- [An observer kept no state for replays, with 24 GB free](no-states-on-a-large-disk.md)
- [A call behind a timed-out bundle aborts if it reads the time](no-time-at-the-deadline.md)
- [The way back after a switch of the rules failed beside archives](no-way-back-beside-archives.md)
- [Storage nodes, gateways and running executors went on past a restored log](nodes-ahead-of-a-restored-log.md)
- [After a freeze, calls to an observer waited for up to their timeout](observer-calls-wait-after-a-freeze.md)
- [TypeScript's `Observer` hung on a malformed API key, and printed it](observer-client-hangs-on-a-bad-key.md)
- [An observer exited on a full disk](observer-exits-on-a-full-disk.md)
- [An observer of a chain with one executor lacked old history](observer-of-one-executor-lacks-history.md)
- [An observer stalled after its slow clock was put right](observer-stalls-after-its-clock-is-set.md)
- [An observer refused the present for want of a root that said nothing new](observer-waits-for-a-reports-root.md)
- [A new observer waited for lost slots](observer-waits-for-lost-slots.md)
- [An observer's follower from now skipped payments](observer-watch-skips-its-start.md)
- [Observers answered too soon, and feeds stood still](observers-answer-too-soon.md)
- [An old backup is restored into an abandoned era](old-backup-enters-an-abandoned-era.md)
- [The abort of an older bundle was never told](old-bundles-abort-is-never-told.md)
- [A cursor of 0.4.0 kept the results of a takeback that a recovery had lost](old-cursor-keeps-void-results.md)
- [A disk from before a hand-over could pass for current](old-disk-across-a-handover.md)
- [A storage node on an old disk was ready while a lying gateway hid its receipt](old-disk-hides-a-receipt.md)
- [An old disk wrote a shorter segment over its archived one](old-disk-overwrites-the-archive.md)
- [A storage node on an old disk was ready without a batch that it had signed for](old-disk-passes-for-a-node-that-was-down.md)
- [A storage node with a release's index ran on ahead of a restored log](old-index-ahead-of-a-restored-log.md)
- [One caller's reads of past slots held up all payments](old-reads-hold-up-payments.md)
- [Commands took a cut-off gateway's registry for the present one](old-registry-passes-for-the-present.md)
- [An older release ran on an upgraded folder](old-release-runs-on-new-data.md)
- [With an older viem, a lying server still chose a transaction's network](old-viem-takes-a-servers-chain-id.md)
- [An audit of an older slot was taken for a loop](old-view-taken-for-a-loop.md)
- [An older `recover` called a healthy log lost](older-tools-misjudge-a-newer-log.md)
- [One caller had all of an EVM server's bundles refused](one-caller-blocks-all-bundles.md)
- [One caller's open bundles filled an EVM server's whole allowance](one-caller-fills-a-servers-allowance.md)
- [One caller took all places for Fetch, or for changes of the registry](one-caller-takes-all-places.md)
- [One chain took away every account's page, or hid other chains' ids](one-chain-breaks-the-explorer.md)
- [One chain broke TypeScript clients on all chains](one-chain-breaks-typescript.md)
- [One lying executor can hold up its chain's upgrade (open)](one-executor-holds-up-an-upgrade.md)
- [One frozen gateway blocked a browser for 11 s](one-frozen-gateway-blocks-a-browser.md)
- [One gateway's word ended a call, beside a good gateway](one-gateway-ends-a-call.md)
- [Kubernetes could put a whole committee on one machine](one-machine-gets-a-whole-committee.md)
- [A bare quorum made no slot for ten views after a cut](one-member-abandoned-a-run.md)
- [One executor could stop the log](one-peer-stops-the-log.md)
- [In containers, a restore made a real copy unasked](one-place-for-all-containers.md)
- [One chain's refusal made `harborline account` revoke nowhere](one-refusal-revokes-nowhere.md)
- [One sender's flood got its chain's other senders refused](one-sender-crowds-out-its-chain.md)
- [What one sender had admitted to a slow chain could take over a second](one-senders-wait-passes-a-second.md)
- [A signer's calls were in several lanes, and had no order](one-signer-in-several-lanes.md)
- [One trace ran an EVM server out of memory](one-trace-kills-the-server.md)
- [One typo in one node's settings made `start` run no node](one-typo-keeps-a-host-down.md)
- [`--out` replaced a key's only copy](out-replaces-a-key.md)
- [A gateway told an outcome with a key that it knew to be replaced](outcome-told-with-a-replaced-key.md)
- [A client that was too old said `unverified`](outdated-client-says-unverified.md)
- [A client with an outline crashed when storage grew, and blamed gateways for chains that it lacked](outline-and-what-it-lacks.md)
- [Executors that differed from each other stopped without saving what was told](outvoted-executors-lose-the-told-state.md)
- [Overdrafts filled the pool of an EVM server](overdrafts-fill-the-pool.md)
- [A scheduled call could be taken back after its time](overdue-call-taken-back.md)
- [An overdue errand gave other contracts' views a time that their state never had](overdue-errand-breaks-other-views.md)
- [TypeScript called an oversized query malformed](oversized-query-is-malformed.md)
- [An executor passed over its own checkpoint for an error that was not that file's](own-checkpoint-is-passed-over.md)
- [A sender's earlier bundle overwrote her later calls](own-order.md)
- [A node charged its own pause to an executor](own-pause-charged-to-an-executor.md)
- [With a program's own transport, a watch stayed at a frozen gateway](own-transport-watch-cannot-hang-up.md)
- [A chain's owner could keep every node from starting](owner-stops-starts.md)
- [An owner could take a node's next key](owner-takes-a-key.md)
- [Owners could fill the registry for good](owners-fill-the-registry.md)
- [One lying member ran storage nodes or sequencers out of memory](padded-messages-keep-memory.md)
- [A later call still overtook a leg that stood aside](parked-legs-out-of-order.md)
- [A checksummed address gave another party's account](party-of-a-checksummed-address.md)
- [A passing error deleted all of an executor's checkpoints](passing-error-deletes-checkpoints.md)
- [A passing error deleted a storage node's index](passing-error-drops-the-index.md)
- [A passing read error erased the archive's catalog](passing-read-error-erases-the-catalog.md)
- [A read error during the sequencers' start stopped the log](passing-read-error-stops-the-log.md)
- [A passkey whose manager sorts its client data could be paid, and could not spend](passkey-with-sorted-client-data.md)
- [A lost archive was noticed at one segment a minute](patrol-finds-one-loss-a-minute.md)
- [Beside two slow clocks, each pause of a right sequencer set the log back (partly open)](pauses-sink-the-log.md)
- [A payment after a delegation was accepted, and vanished](payment-after-a-delegation-vanishes.md)
- [A node that listened on one IPv4 address could not dial an IPv6 peer](peer-of-another-ip-version.md)
- [Peers' ceilings gave a log back the lead that it had just lost (partly open)](peers-restore-a-lost-lead.md)
- [A lookup said `pending` of a bundle that had committed](pending-after-a-commit.md)
- [One chain made `lookup` say pending of any id, and a gateway wrote to the terminal](pending-on-one-chains-word.md)
- [A plan counted on a damaged checkpoint of release 0.4.0](plan-counts-on-an-unchecked-file.md)
- [A plan dropped a block that one storage node held whole](plan-counts-one-shard-a-node.md)
- [The offered plan goes back to one chain's old lost batch](plan-cuts-back-to-an-old-batch.md)
- [A plan undid confirmed work whose given-up batches had come back](plan-drops-batches-that-came-back.md)
- [A plan drops confirmed work that every executor could keep](plan-drops-work-that-chains-could-keep.md)
- [A plan guessed which states the executors had saved](plan-guesses-at-saved-states.md)
- [A plan keeps slots that no chain can run](plan-keeps-a-dropped-block.md)
- [After a restore with archives, the plan keeps slots without batches](plan-keeps-slots-without-batches.md)
- [A plan names the wrong chain](plan-names-the-wrong-chain.md)
- [A plan by itself undid work that another chain had saved](plan-undoes-another-chains-saved-work.md)
- [A plan undid work that another chain had saved](plan-undoes-saved-work.md)
- [`plant` called a bug missed that the benchmark had caught](plant-misses-executors-that-stop.md)
- [A cancelled deposit counted as made, and a paid claim as unpaid](port-misreports-a-transaction.md)
- [After a power cut, changed code changed a verified final outcome](power-cut-changes-an-outcome.md)
- [A light stream of precompile calls starved ordinary calls](precompiles-starve-ordinary-calls.md)
- [TypeScript's `prepare` signed what its draft held later](prepare-signs-a-later-draft.md)
- [A key's proof showed a half-migrated state](proof-of-a-half-migrated-key.md)
- [`prune` deleted the shards of slots that a recovery had given up](prune-deletes-a-given-up-era.md)
- [Slots were dated back after all clocks had been set right](question-spans-a-clock-step.md)
- [Under a light load, a deciding chain had a quarter of its time](quick-slots-hurry-a-deciding-chain.md)
- [On starved cores a quiet chain's work was refused beside a slow chain's flood (partly open)](quiet-chain-is-shed-on-starved-cores.md)
- [A quiet chain could not come back while the sequencers' archive was down](quiet-chain-waits-for-the-archive.md)
- [A caller over its quota had its admitted calls delayed](quota-delays-admitted-calls.md)
- [A quota was reported as an outage, or as a loss](quota-looks-like-an-outage.md)
- [A read was held to a slot that a recovery had lost](read-held-to-a-lost-slot.md)
- [Readers crowded out a node's checks](readers-crowded-out-a-nodes-checks.md)
- [An emptied storage node was ready while a batch with few receipts was open](ready-before-a-half-signed-batch.md)
- [An emptied storage node was ready while its old receipts could still be ordered](ready-before-old-receipts-are-decided.md)
- [A gateway was ready beside frozen storage](ready-beside-frozen-storage.md)
- [A storage node was ready while a gateway held a receipt that it had lost](ready-while-a-gateway-holds-an-old-receipt.md)
- [A storage node whose archive was gone stayed ready](ready-with-a-silent-archive.md)
- [A storage node was ready with an empty archive](ready-with-an-empty-archive.md)
- [A storage node was ready for some seconds with a segment that it could not read](ready-with-an-unreadable-segment.md)
- [A real restore of a drill's backup made another drill](real-restore-of-a-drills-backup.md)
- [A real restore into a drill's folders stays a drill](real-restore-stays-a-drill.md)
- [A restart made a storage successor ready before it had rebuilt](rebuild-ended-by-a-restart.md)
- [A storage node's rebuild, restore or new index never ended](rebuild-never-ends.md)
- [An ordinary message passed for a payment](receipt-passes-for-payment.md)
- [`recover` suggested an end before slots that a pack had](recover-ends-before-a-pack.md)
- [`recover` hung for minutes beside a silent bucket](recover-hangs-beside-a-silent-bucket.md)
- [A recovery dropped the only state of slots that it could have kept](recovery-drops-the-state-of-a-kept-slot.md)
- [A recovery kept a dropped block whose batches no node could find](recovery-keeps-a-dropped-block-beside-packs.md)
- [A recovery lost an owner's objection](recovery-loses-an-objection.md)
- [A recovery does not say that clients have lost all gateways](recovery-strands-clients.md)
- [Beside a frozen gateway, a true refusal became a minute of waiting](refusal-beside-a-frozen-gateway.md)
- [Floods with a wrong key, or over a quota, were not slowed](refusals-were-not-slowed.md)
- [A refused registration harmed the chains of a shared executor](refused-chain-harms-its-group.md)
- [One payee that the token refused held up others' withdrawals](refused-payee-holds-up-others.md)
- [`Refused` was set for a payment that had committed](refused-though-committed.md)
- [An upgrade was refused, and the log admitted it](refused-upgrade-is-admitted.md)
- [After one failed write of the registry, sequencers dropped all later slots](registry-never-written.md)
- [A relay waited for ever behind a lost transaction](relay-waits-behind-a-lost-transaction.md)
- [Remembered ids were outside an executor's bound on memory](remembered-ids.md)
- [Removing all of `[clients]` revoked no key](removed-block-revokes-no-key.md)
- [A renamed field left stale rows in the index](renamed-field-leaves-stale-rows.md)
- [A stall of the disk during a repair ended a sequencer](repair-ends-a-sequencer.md)
- [A follower on a thin link never caught up](repeats-look-like-silence.md)
- [A key's call committed after `chain inherit` had removed that key](replaced-key-commits-after-inherit.md)
- [A replaced key owns its account on a later chain](replaced-key-owns-a-later-chain.md)
- [A replaced key stayed an account's exit](replaced-key-stays-the-exit.md)
- [With a slow archive a replay of history never moved](replay-never-moves.md)
- [A replay that found no room left its gap for ten minutes](replay-rests-after-a-full-disk.md)
- [A stranger's replays used up a user's pass](replays-use-up-a-pass.md)
- [A submission lost its place at the gateway when it was resent](resend-loses-its-place.md)
- [A chain's program lost a SIGTERM at its start](restart-in-utc-loses-a-signal.md)
- [After a restart and one timeout, every new payment aborted](restart-pays-in-its-old-lane.md)
- [A restart split a chain's replicas](restart-splits-replicas.md)
- [A restarted guardian vetoed a true statement](restarted-guardian-vetoes-a-true-statement.md)
- [A lone survivor forgot its fetched slots in a restart](restarted-survivor-forgets-slots.md)
- [A restore took a sequencer's archive for one log in order](restore-after-a-leap.md)
- [A restore succeeds beside an empty archive](restore-beside-an-empty-archive.md)
- [With default settings, a restore dropped all that came after the backup](restore-drops-what-packs-have.md)
- [A restore from before a give-up keeps slots that no chain can run](restore-loses-a-give-up.md)
- [A restore stops at a running gateway](restore-stops-at-a-running-gateway.md)
- [A list that was cut short ended a restore with success](restore-stops-at-a-truncated-list.md)
- [A restore trusted what release 0.5.0 could not tell apart](restore-trusts-times-and-paths.md)
- [A restore waited for archived files that were lost before its backup](restore-waits-for-files-that-were-lost.md)
- [A restored log ordered a batch whose shards were gone](restored-log-orders-lost-shards.md)
- [A plain restore made storage report a damaged segment](restored-segment-called-damaged.md)
- [A restored sequencer read its archive again every 84 s](restored-sequencer-rereads-its-archive.md)
- [Retired sequencer keys could pass a dropped block for final](retired-keys-and-outcomes-signed-ahead.md)
- [A sender's retries overshot a full gateway](retries-overshoot-a-full-gateway.md)
- [TypeScript said `refused` of a payment that a retrying transport had sent](retrying-transport-says-refused.md)
- [A chain that returned to a shared executor did not start](returning-chain-blocks-itself.md)
- [A revocation that also set a session's cap gave up after 20 slots](revocation-gives-up-at-a-cap.md)
- [A revoked API key went on working](revoked-key-still-works.md)
- [A rewrite deleted batches that a storage node had just signed for](rewrite-races-with-a-roll.md)
- [Rot in an archive can add up unnoticed](rot-adds-up-in-an-archive.md)
- [A damaged checkpoint of an executor's own counted as held](rotten-own-checkpoint-counts.md)
- [A node with a rotten `owner.json` did not start](rotten-owner-file.md)
- [The backup of running storage that has lost its archive is called whole](running-storage-stays-whole.md)
- [One sender's runs past their forecasts stalled a chain](runs-past-their-forecasts-stall-a-chain.md)
- [TypeScript built one id twice from a draft with only a salt](salted-draft-builds-one-id-twice.md)
- [TypeScript's save called a bundle refused that then committed](save-calls-a-commit-refused.md)
- [A caller that waited only for `saved` overfilled a hot key](saved-bundle-gives-up-its-turn.md)
- [A saved call ended as `out_of_order`, and committed](saved-call-ends-out-of-order.md)
- [TypeScript's `save` gave up its proof after one failed read](saved-is-not-checked-again.md)
- [A call that a liar had called saved ran after a later one](saved-on-a-liars-word-runs-late.md)
- ["Saved" was one gateway's word, and checking it accused honest ones](saved-on-one-gateways-word.md)
- [The resend of a saved bundle was refused for want of a turn at a hot key](saved-resend-is-paced.md)
- [A session passed its limits by an errand that it scheduled](scheduled-errand-passes-a-sessions-limits.md)
- [The archive's scrub vouched for files that it had reason to doubt](scrub-leaves-out-known-damage.md)
- [An archive that has replaced a lost one is never taken up](second-archive-is-not-taken-up.md)
- [A resend got another ending than its first copy](second-ending.md)
- [A change is called refused, though a gateway may have passed it on](second-gateway-refuses-a-sent-change.md)
- [A second call that was given up locked its signer out, or ran late](second-given-up-call.md)
- [A draft with a salt and an expiry got a second id](second-id.md)
- [Old disks that lacked only the last second began a second log](second-log-after-a-blackout.md)
- [The guard against a second log was skipped after a change of key](second-log-after-a-handover.md)
- [Sequencers without their disks began a second log](second-log.md)
- [A good gateway that was far, paused or down lost its say](second-opinion-cut-short.md)
- [In TypeScript, a bundle's second signature had no position](second-signature-had-no-position.md)
- [A follower missed the second of two takebacks](second-takeback-is-missed.md)
- [Send had a data race](send-races-with-its-client.md)
- [A sequencer that was cut off, or whose disk hung, was ready](sequencer-ready-while-useless.md)
- [A sequencer was ready while it lacked the slots of a lost archive](sequencer-ready-without-its-archive.md)
- [An EVM server could take over a leg, and the wallet signed](server-takes-over-a-leg.md)
- [A session with a cap of 0 gives cards away](session-gives-cards-away.md)
- [Tests whose set-up rested on chance](set-ups-that-rested-on-chance.md)
- [On a small disk, shards held the room that their pack needed](shards-held-the-room-of-their-pack.md)
- [A shared executor signed a report that it knew to be void](shared-executor-signs-a-void-report.md)
- [With a short patience, a leg said yes too late for the deciding leg](short-patience-times-out-a-bundle.md)
- [A short range from a bucket made a sound file look damaged](short-range-looks-like-damage.md)
- [A short stop of a busy chain had bundles refused](short-stop-refuses-a-busy-chain.md)
- [A signed header kept Google Cloud Storage from being an archive](signed-header-shuts-out-google.md)
- [A silent link was taken for a slow one](silence-counts-as-slowness.md)
- [Silent backers of a lost train never gave its views up](silent-backers-never-give-up.md)
- [Silent connections used up a full gateway's files](silent-connections.md)
- [With a storage node down, a forfeit came before the give-up](silent-storage-admits-an-early-forfeit.md)
- [The simulated owner skipped a step of giving batches up](simulated-owner-skips-a-step.md)
- [The simulator avoided or excused some cases](simulator-avoided-cases.md)
- [A slow archive never got a segment, and a dead connection was kept](slow-archive-takes-nothing.md)
- [One slow clock could bring the log to a near stop](slow-clock-stops-the-log.md)
- [New callers at a hot key abort where its executors are slow (open)](slow-executors-overfill-a-hot-key.md)
- [Slow gateways refused work while another had room](slow-gateways-refuse-beside-one-with-room.md)
- [With five storage nodes out, reads of old batches waited for the dead](slow-members-ranked-with-dead-ones.md)
- [The Go client never connected while a name server was down](slow-name-server-is-a-silent-gateway.md)
- [A long wait and a slow report ended as `timeout`](slow-report-after-a-wait.md)
- [Slow reports are taken for a hot key, and bundles on free keys go one at a time (open)](slow-reports-look-like-a-hot-key.md)
- [With slow slots a restarted sequencer signed without its nonce](slow-slots-skip-the-nonce.md)
- [A steady slow subscriber was dropped](slow-subscriber-is-dropped.md)
- [The gateway cut off transfers on a slow line](slow-transfers-are-cut.md)
- [Small faults that a newcomer meets](small-faults-of-the-command-line.md)
- [An emptied executor of a large, busy chain never caught up](snapshot-after-snapshot.md)
- [A snapshot made an observer's false outcomes final](snapshot-blesses-false-outcomes.md)
- [A scheduled call that changes another due call](stale-agenda.md)
- [After an upgrade, a waiting call overwrote its sender's later one](stale-claims.md)
- [A stale plan retired storage nodes that had come back](stale-plan-retires-survivors.md)
- [A call that a timer wakes runs at an old time](stale-time.md)
- [Two processes that gave up the same bytes overtook each other's new calls (partly open)](stand-in-shares-a-lane.md)
- [`start` leaves out a node with a new key](start-misses-a-new-key.md)
- [`start` did not run a new executor](start-skips-a-new-executor.md)
- [`start` stopped all its nodes for one of them](start-stops-all-nodes.md)
- [A starting executor entered an era that it had refused](starting-executor-leaves-its-era.md)
- [On starved cores, storage took over a minute to get ready](starved-storage-is-ready-late.md)
- [State diffs lacked new code, and the system contract's writes](state-diffs-lack-writes.md)
- [Under `LimitDATA` an executor ran out of memory at half of its limit](state-mapped-twice.md)
- [`status` said that a well network was not serving, after one late answer](status-calls-well-nodes-silent.md)
- [`status` counted a gateway that had never run](status-counts-a-missing-gateway.md)
- [Status overstated the redundancy of a grown group](status-counts-added-seats-for-old-batches.md)
- [`status` blamed disks and links for a node that was unready because of its archive](status-hides-the-archive.md)
- [`status` said that a needed zone could be lost](status-spares-a-needed-zone.md)
- [Status spared nodes that a grown group's old batches need](status-spares-nodes-that-old-batches-need.md)
- [A sequencer that steps in can panic on a new chain](stepping-in-panics-on-a-new-chain.md)
- [Stolen wardens' keys lifted the daily cap](stolen-keys-lift-the-cap.md)
- [Stolen wardens' keys kept the guardian busy, and a false statement paid out](stolen-keys-stall-the-guardian.md)
- [`start` failed at Ctrl-C if a replaced node was just leaving](stop-fails-for-a-retiring-node.md)
- [A clean stop often saved no state](stop-saves-no-state.md)
- [A stopped chain's bundles held up others at an EVM server](stopped-chain-holds-up-a-servers-bundles.md)
- [A storage group that was down allows a second log](stopped-group-allows-a-second-log.md)
- [A stopped shared chain raised no alert](stopped-shared-chain-raises-no-alert.md)
- [A storage address that only gateways could not reach could not be undone](storage-address-cannot-be-undone.md)
- [A storage node that was cut off from the log was ready, and overstated redundancy](storage-cut-off-counts-as-well.md)
- [A storage node set up again from its first folder was ready with an empty disk](storage-from-its-first-folder.md)
- [A storage group in use had no gateway](storage-group-without-a-gateway.md)
- [A storage node on a hung disk, or with no inodes, was ready](storage-on-a-hung-disk.md)
- [A needed slow clock kept the log behind, and a boot gave it a lost lead back](storage-settles-whose-clock-is-right.md)
- [A store could not be shared on a file system without hard links](store-needs-hard-links.md)
- [A stored bundle whose other chain was down held up payments, and aborted them](stored-bundle-on-a-down-chain.md)
- [A committed payment's stored bytes ended as "not sent"](stored-bytes-called-not-sent.md)
- [Anybody who reached a node's port could run it out of memory](stranger-exhausts-memory.md)
- [Strangers' keys broke the registration of a chain](strangers-break-a-registration.md)
- [Strangers use up a full chain's room for first changes of keys (a stated limit)](strangers-use-up-the-room-for-keys.md)
- [An earlier call strayed to a counter, and overwrote its sender's later Add](stray-call-overwrites-a-later-add.md)
- [One sequencer that was newer than the backup stopped a restored network](successor-stops-a-restored-network.md)
- [`supply` accused sound books, beside a new chain](supply-accuses-a-new-chain.md)
- [`harborline supply` found no fault while a part of the supply was missing](supply-passed-with-a-part-missing.md)
- [`supply` passes a chain that it has not checked](supply-passes-an-old-chain.md)
- [`supply` ran out of fuel on a sound exchange](supply-runs-out-of-fuel.md)
- [Supply waited for ever for history that no executor had](supply-waits-for-lost-history.md)
- [A payment committed on a suspended chain, and was told `chain_suspended`](suspended-chain-commits.md)
- [A suspended chain raised `ChainLagging`](suspended-chain-raises-an-alert.md)
- [A sweep took a rewritten segment for a lost one](sweep-races-a-compaction.md)
- [An author's table shared keys with the bank's, and an imported one stopped a start](table-names-collide.md)
- [A Take failed for good ahead of its sender's earlier credit](take-fails-ahead-of-an-unforeseen-credit.md)
- [A later Take used up the funds of a leg whose forecast had ended early](take-passes-a-failed-forecast.md)
- [A sequencer does not start on the log that it has taken back](taken-back-log-does-not-start.md)
- [What `--new-results` had taken back still verified](taken-back-results-still-verify.md)
- [The test kit refused what a network commits](test-kit-stays-busy.md)
- [A test of the transport read its counter too early](test-reads-a-counter-too-early.md)
- [A test of followers sometimes ran for ever](test-waited-for-a-merged-span.md)
- [Tests of clients and observers assumed that nobody is late](tests-assume-that-nobody-is-late.md)
- [Tests that run side by side could draw the same ports](tests-draw-the-same-ports.md)
- [Three tests failed by chance](tests-that-failed-by-chance.md)
- [The command line signed a text argument as a number](text-argument-signed-as-a-number.md)
- [A thawed EVM server served old state as `latest`](thawed-server-serves-old-state.md)
- [A thief stops the replacement of his keys](thief-stops-a-revocation.md)
- [A thief's exit outlasted the replacement of all keys](thiefs-session-keeps-the-exit.md)
- [On a thin line an abort beside a silent chain was never told](thin-line-never-carries-the-log.md)
- [A restarted sequencer on a thin line stays behind (still open)](thin-line-stays-full.md)
- [A sender's third Take used up the funds of her second](third-take.md)
- [Three planted bugs no longer did what they say](three-planted-bugs-did-nothing.md)
- [Three tests were eased where the product was at fault](three-tests-were-eased.md)
- [A throttled archive had sound files reported as damaged](throttled-archive-counts-as-damaged.md)
- [Executors in different time zones got different results](time-zone-splits-replicas.md)
- [TypeScript's timeout left out the wait for other lanes](timeout-leaves-out-the-wait-for-other-lanes.md)
- [A Submit that timed out got a refusal, and committed](timeout-looks-like-a-refusal.md)
- [A scheduled call makes a plan keep slots without batches](timer-spoils-a-restore.md)
- [A torn sector of the catalog made archived data unreadable](torn-catalog.md)
- [A torn sector of the index of slots lost slots that were intact](torn-index-of-slots.md)
- [Two checks asked for what the fixes had ended](two-checks-asked-for-old-behaviour.md)
- [Two clients of one process aborted each other's payments](two-clients-overtake-each-other.md)
- [Two copies of a folder can run if they cannot reach each other](two-copies-out-of-reach.md)
- [A restore mixed the files of two disks](two-files-of-one-number.md)
- [Two lying sequencers kept the log slow for over 20 s](two-liars-keep-the-lead.md)
- [A wallet could be made to show a call backwards](typed-data-with-direction-overrides.md)
- [The TypeScript client failed or waited in ordinary places](typescript-client-in-awkward-places.md)
- [TypeScript could not hang up on a reply, bound it, or wait for it](typescript-replies.md)
- [On starved cores a network answered `unavailable` for a minute (no fault found)](unavailable-on-starved-cores.md)
- [An EVM chain's first balances could withdraw others' deposits](unbacked-evm-coins.md)
- [Going back past a give-up stopped a healthy chain](undone-give-up-stops-a-chain.md)
- [A recovery that undid two give-ups left the history of the first](undone-give-ups-leave-void-history.md)
- [Events that nobody hears stop a migration](unheard-events-stop-a-migration.md)
- [Calls were run thousands of times, and nothing counted it](unmetered-runs.md)
- [A node that may not read the others' marks looks healthy](unread-marks-go-unnamed.md)
- [One failed read of an own checkpoint stopped a chain](unread-own-checkpoint-stops-a-chain.md)
- [Unread refusals ran a gateway out of memory](unread-refusals-kill-a-gateway.md)
- [A test of unread refusals failed on a busy machine](unread-refusals-test-on-a-slow-machine.md)
- [One address ended a gateway by sending on many gRPC connections](unread-requests-kill-a-gateway.md)
- [One unreadable file of an archive stopped the patrol](unreadable-archived-file-stops-the-patrol.md)
- [An archive that was listed but gave no byte counted as held](unreadable-bucket-counts-as-held.md)
- [One unreadable segment made a storage node forget its archive](unreadable-file-forgets-the-archive.md)
- [Archived files that were listed but could not be read counted as held](unreadable-files-count-as-held.md)
- [An unreadable file of the archived index was never mended](unreadable-index-file-is-never-mended.md)
- [A segment that could not be opened counted as held](unreadable-segment-counts-as-held.md)
- [No report covers a scheduled call that was the last work](unreported-work.md)
- [Honest nodes were called `unverified` during a rolling upgrade](unverified-during-an-upgrade.md)
- [The switch to version 5 changes text in a scheduled call's arguments](upgrade-changes-scheduled-text.md)
- [A folder that was upgraded on a full disk kept its old version, and could not be emptied](upgrade-on-a-full-disk.md)
- [`chain upgrade` was refused while one executor was down](upgrade-refused-while-one-is-down.md)
- [After the upgrade from 0.1.0, healthy new positions were closed out](upgraded-market-closes-out.md)
- [Both clients resent a request that was still leaving](upload-is-sent-again.md)
- [`usage` said that honest gateways lie](usage-accuses-honest-gateways.md)
- [In a drill, usage called real sponsored legs unsponsored](usage-in-a-drill-accuses-gateways.md)
- [A user could take an errand's lapse back](user-takes-a-lapse-back.md)
- [One failed request in 20 s kept a veto too cheap for a block](veto-is-never-raised.md)
- [A device's call for a chosen gateway aborted its signer's other calls](via-overtakes-a-devices-calls.md)
- [Fields of a bundle were dropped, and the rest committed](viem-drops-fields-of-a-leg.md)
- [viem lost the logs of a large poll](viem-loses-a-large-poll.md)
- [The viem package refused a network's id as it is printed](viem-refuses-a-networks-id.md)
- [The simulator held a void checkpoint to the twin from after a give-up](void-checkpoint-meets-the-new-twin.md)
- [Votes cast ahead let fast clocks move the log](votes-ahead-let-fast-clocks-move-the-log.md)
- [A waiting payment committed on a suspended chain](waiting-payment-commits-in-a-suspension.md)
- [A new warden with a full volume stopped for good, and blamed a recovery](warden-blames-a-recovery.md)
- [After a liar's failed view, honest leaders were deposed in turn](wary-leader-was-deposed.md)
- [`harborline watch` skipped payments if it started slowly](watch-command-skips-its-start.md)
- [A watch "from now" gave the past](watch-from-now-gives-the-past.md)
- [A lying gateway could leave outcomes out of a filtered watch](watch-leaves-outcomes-out.md)
- [A follower from "the next slot" skipped payments](watch-skips-its-start.md)
- [On starved cores, watchers made their gateway unavailable](watchers-starve-the-gateway.md)
- [Watchers hung on their Ethereum node, logged its key, and said nothing when blind](watchers-trust-a-perfect-node.md)
- [A wider grant failed a session's waiting call](wider-grant-fails-a-waiting-call.md)
- [A chain's window stayed narrow after any calm](window-stays-narrow.md)
- [Withdrawals that were read from the journal changed afterwards, and the log ended](withdrawals-alias-the-journal.md)
- [Votes that liars withheld still cost timeouts](withheld-votes-cost-timeouts.md)
- [The scrub could take long to find an archived file that answers](witness-stays-among-bad-files.md)
- [One caller could take all of a gateway's time for changes and searches](work-without-shares-by-caller.md)
