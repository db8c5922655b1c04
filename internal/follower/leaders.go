package follower

import (
	"time"

	"harborline.example/harborline/internal/wire"
)

const (
	// nextLeaders get a certificate: one may have proposed already, and the next may miss it by a moment.
	nextLeaders = 3
	// freshSlots is for how many intervals after its arrival a slot tells who leads next.
	freshSlots = 2
	// With more than mostDirectExecutors, reading each executor's link would take the leader's one loop a sixth of a slot.
	// The sequencers then share that work, and relay.
	mostDirectExecutors = 300
)

// rotation tells from delivered headers whether the sequencers simply lead in turn. Only speed depends on it.
type rotation struct {
	view    wire.View // of the last slot delivered
	arrived time.Time
	// skipped counts the views that made no slot, and skippedBy is the view in which that was last seen to grow.
	skipped, skippedBy wire.View
}

func (r *rotation) note(h *wire.BlockHeader, now time.Time) {
	r.view, r.arrived = h.View, now
	if skipped := h.View - wire.View(h.Slot); skipped != r.skipped {
		r.skipped, r.skippedBy = skipped, h.View
	}
}

// DoubtRotation says that a view may have failed, which no slot shows yet.
func (f *Follower) DoubtRotation() { f.rotation.skippedBy = f.rotation.view }

// inTurn reports whether every sequencer has lately led in its turn, and the last slot is fresh.
func (f *Follower) inTurn() bool {
	r, size := &f.rotation, wire.View(f.cfg.Network.Sequencers().Size())
	return !f.Wide() && r.view > r.skippedBy+2*size &&
		f.cfg.Now().Sub(r.arrived) < freshSlots*f.cfg.Network.Params.IntervalOf(f.gap, false)
}

func (f *Follower) leaderIn(views int) wire.NodeID {
	return f.sequencer(int((f.rotation.view + wire.View(views)) % wire.View(f.cfg.Network.Sequencers().Size())))
}

// Leader is where a new report share should go: to the next leader if that is known, and otherwise to Source.
// Either passes it on if another leads. Resends go to all sequencers.
func (f *Follower) Leader() wire.NodeID {
	if f.inTurn() && f.cfg.Network.ExecutorProcesses() <= mostDirectExecutors {
		return f.leaderIn(1 + len(f.shown)) // the leaders of the hints have proposed already
	}
	return f.Source()
}

// SecondLeader returns the leader after the next, if a share should go there too. The next may have proposed already, if slots come sooner
// than their interval or the chain's last report missed a slot. The share then need not wait for a relay.
func (f *Follower) SecondLeader() (_ wire.NodeID, needed bool) {
	n, second := f.cfg.Network, f.leaderIn(2+len(f.shown))
	hastened := f.inTurn() && f.gap < n.Params.SlotInterval()*2/3
	late := f.reportLag > 0 && !f.Wide() && n.ExecutorProcesses() <= mostDirectExecutors && !f.cfg.Crowded()
	return second, (hastened || late) && second != f.Leader()
}

// Leaders is where a new certificate should go: to the next few leaders while slots come at full pace, and otherwise
// to all sequencers, since those that know of no work give a leader more time. Resends go to all.
func (f *Follower) Leaders() []wire.NodeID {
	all := f.cfg.Network.Sequencers().Nodes
	if len(all) <= nextLeaders || !f.inTurn() || f.gap >= freshSlots*f.cfg.Network.Params.SlotInterval() {
		return all
	}
	leaders := make([]wire.NodeID, nextLeaders)
	for i := range leaders {
		leaders[i] = f.leaderIn(1 + i)
	}
	return leaders
}
