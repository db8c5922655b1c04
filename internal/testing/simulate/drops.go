package simulate

import (
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// drops makes proposed blocks lose, and counts those that did.
type drops struct {
	*run
	// alone says that the run has no other harm, and the usual deadlines. Then no report may miss the log.
	alone bool
	// uncontended says that its calls also use only counters with room for them all, so that none waits for a key.
	uncontended bool
	shown       map[sig.Hash]bool // the blocks that an honest sequencer has shown to an executor
	fates       map[wire.View]*fate
}

// fate is what happens to the block of a view.
type fate struct {
	name    string     // empty if it is left alone
	reaches []*machine // the sequencers that get the block, which are too few. If nil, all do, and its votes are lost
}

// loseBlocks picks on blocks that order something, and most of all on those that amend the registry.
func (r *run) loseBlocks(time.Duration) func() {
	rate := pick(r, 0.05, 0.15, 0.4)
	return r.weather.add(&link{name: "lost block", drops: true, hits: func(from, to *sim.Node, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Proposal:
			f := r.drops.fateOf(r.byNode[from], &m.Block, rate)
			return f.reaches != nil && !among(f.reaches, to)
		case *wire.Vote:
			f := r.drops.fates[m.Ballot.View]
			return f != nil && f.name != "" && f.reaches == nil && m.Ballot.Kind == wire.Notarize
		}
		return false
	}})
}

func (d *drops) fateOf(leader *machine, b *wire.Block, rate float64) *fate {
	if f := d.fates[b.Header.View]; f != nil {
		return f
	}
	f := new(fate)
	d.fates[b.Header.View] = f
	if len(b.Body.Changes) > 0 {
		rate = 0.6
	} else if len(b.Body.Batches)+len(b.Body.Reports) == 0 {
		rate /= 4
	}
	if !d.Chance(rate) {
		return f
	}
	f.name = pick(d.run, "its votes are lost", "its votes are lost", "its leader withholds it", "its leader dies")
	d.note("  the block of slot %d in view %d: %s", b.Header.Slot, b.Header.View, f.name)
	if f.name != "its votes are lost" {
		others := d.where(func(m *machine) bool { return m.ID.Role == wire.RoleSequencer && m.ID != leader.ID })
		f.reaches = append(shuffled(d.run, others)[:d.Rand.IntN(d.Network.Sequencers().Quorum-1)], leader)
	}
	if f.name == "its leader dies" {
		d.After(d.Upto(ms), leader.Crash)
		d.After(ms+d.Upto(min(300*ms, max(d.calmAt-d.Elapsed(), 0))), func() { d.start(leader) })
	}
	return f
}

// amendAndLose changes the registry while blocks are lost. The change may expire before a block with it wins.
func (r *run) amendAndLose(lasts time.Duration) func() {
	id := pick(r, r.honestChains...)
	change := wire.Change{
		Revision: r.registry.Revision(id) + 1, Chain: *r.registry.Chain(id),
		Expiry: min(r.stormEnds(), wire.TimeOf(r.Now().Add(pick(r, 100*ms, 400*ms, time.Minute)))),
	}
	pick(r, r.changeHolds, r.changeHolds, r.upgrade, r.upgrade, r.register)(id, &change)
	r.submit(change)
	return r.loseBlocks(lasts)
}

// count takes a block whose slot has gone to another.
func (d *drops) count(hash sig.Hash, b *wire.Block) {
	if d.saw("drop/block"); d.shown[hash] {
		d.saw("drop/shown")
		if f := d.fates[b.Header.View]; f != nil && f.name != "" {
			d.saw("drop/shown, and " + f.name)
		}
	}
	for _, signed := range b.Body.Changes {
		if d.saw("drop/amendment"); len(signed.Change.Chain.Upgrades) > 0 {
			d.saw("drop/upgrade")
		}
	}
}

// checkReady sees that no proposal has moved an executor's clock. Only a long pause of the log can put it behind.
func (d *drops) checkReady(m *machine) {
	const shortPause, replayTime = time.Second, time.Second
	w := d.witness
	if !d.alone || m.Core == nil || max(w.longestPause, d.Now().Sub(w.headers[w.head].Time.Std())) > shortPause {
		return
	}
	// As a restarted executor replays, the slots that it has yet to run can truly grow too old.
	if len(m.lives) > 1 && d.Elapsed()-m.startedAt < replayTime {
		return
	}
	ready := m.ready()
	if !ready && m.wasReady && gauged(m, "harborline_executor_migration_step") > 0 {
		return // it must be ready again as soon as the migration ends
	}
	if ready != m.wasReady {
		// A snapshot that it sought while it was behind may come later, and it then has history to fetch.
		before := m.snapshots
		m.snapshots = counted(m.lives)[snapshotsAdopted]
		m.wasReady = m.wasReady && m.snapshots == before
	}
	d.holds(onlyAHint, ready || !m.wasReady, "%s is no longer ready", m)
	m.wasReady = ready
}

// judge takes what a final slot brought on a chain.
func (d *drops) judge(chain wire.ChainID, out *resolve.Output, missedReports uint64) {
	if !d.alone {
		return
	}
	d.holds(dropsAbortNothing, missedReports == 0, "a report of chain %d has missed the log by slot %d", chain, out.Slot)
	for i, o := range out.Outcomes {
		// Under the legacy rules a leg may wait for a key until its deadline.
		cause, waitsLong := o.Reason.Cause, !d.uncontended && d.log.state.Registry().RulesAt(o.Place.Slot).Legacy()
		waitsNever := d.uncontended && !d.racesForErrand(o.ID, out.Calls.At(i))
		if cause == wire.Lagging || (cause == wire.TimedOut && !waitsLong) || (waitsNever && cause == wire.Conflict) {
			d.fail(dropsAbortNothing, "slot %d of chain %d has the outcome %+v", out.Slot, chain, o)
		}
	}
}
