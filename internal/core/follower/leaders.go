package follower

import "harborline.example/harborline/internal/protocol/wire"

const (
	// nextLeaders get a certificate that no vote waits for: a train's two, and one more in case it misses them.
	nextLeaders = 3
	// laterLeaders of a large committee get one that is late, which is as many as do in the usual one.
	laterLeaders = 7
	// freshBeats is for how many intervals after its arrival a slot tells who leads next.
	freshBeats = 2
	// With more than mostDirectExecutors, reading each executor's link would take the leader's one loop a sixth of a beat.
	// The sequencers then share that work, and relay.
	mostDirectExecutors = 300
)

// coming returns up to so many of the leaders after the last train, or none if they are not known. A large committee has proposed
// further blocks by the time that one is final. Only speed depends on it.
func (f *Follower) coming(count int) []wire.NodeID {
	if f.Wide() || f.cfg.Network.Sequencers().Large() || f.cfg.Now().Sub(f.arrived) >= freshBeats*f.Interval() {
		return nil
	}
	return f.inTurn(count)
}

func (f *Follower) inTurn(count int) (leaders []wire.NodeID) {
	size := wire.View(f.cfg.Network.Sequencers().Size())
	for view := f.trainEnd + 1; view <= f.trainEnd+size && len(leaders) < count; view++ {
		if id := f.sequencer(int(view % size)); !f.Skips(id) {
			leaders = append(leaders, id)
		}
	}
	return leaders
}

// Skips reports whether a sequencer's turns to lead are passed over.
func (f *Follower) Skips(sequencer wire.NodeID) bool { return f.pace.Skipped.Has(sequencer.Index) }

// BareQuorum reports whether as many sequencers are passed over as may be absent.
func (f *Follower) BareQuorum() bool {
	return f.pace.Skipped.Count() >= max(f.cfg.Network.Sequencers().Absent, 1)
}

// Leader is where a new report share should go: to the next leader if that is known, and otherwise to Source.
// Either passes it on if another leads. Resends go to more.
func (f *Follower) Leader() wire.NodeID {
	if f.Wide() || f.cfg.Network.ExecutorProcesses() > mostDirectExecutors {
		return f.Source()
	} else if len(f.shown) > 0 {
		return f.Awaiting()
	} else if next := f.coming(1); len(next) > 0 {
		return next[0]
	}
	return f.Source()
}

// Awaiting is the leader after the last hint, or else after the last train.
func (f *Follower) Awaiting() wire.NodeID {
	if next := f.inTurn(1); len(f.shown) == 0 && len(next) > 0 {
		return next[0]
	}
	return f.sequencer(int(f.next) % f.cfg.Network.Sequencers().Size())
}

// Leaders is where the certificate of a batch that was not announced should go: to the next few leaders while trains come at
// full pace, and otherwise to LaterLeaders.
func (f *Follower) Leaders() []wire.NodeID {
	if next := f.coming(nextLeaders); len(next) > 0 {
		return next
	}
	return f.LaterLeaders()
}

// LaterLeaders is where a certificate should go while slots are late. That is to all sequencers, since those that know of no work give
// a leader more time. But each checks what it is sent, which would make a large committee later still. So only some of those get it,
// and the caller must turn to all if that does not help.
func (f *Follower) LaterLeaders() []wire.NodeID {
	all := f.cfg.Network.Sequencers()
	if all.Large() && !f.Wide() {
		if next := f.inTurn(laterLeaders); len(next) > 0 {
			return next
		}
	}
	return all.Nodes
}
