package executor

import (
	"encoding/binary"
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

const (
	// sharedEntries is the smallest section whose checks cost clearly more than the messages that replace them.
	sharedEntries = 8
	// A slot that could run waits for the peers this long, and for each entry about twice what its check takes.
	peerPatience, patiencePerEntry = 5 * time.Millisecond, 50 * time.Microsecond
	// After waiting in vain, a replica takes no excuse for excusePause, and then until a quorum has spoken of one
	// section within inStep. So a peer that is slow, or catching up, is not waited for again and again.
	excusePause, inStep = 200 * time.Millisecond, 10 * time.Millisecond
	// keptRoots of each peer are remembered at least, and twice as many at most: more than a window of sections.
	keptRoots = 2 * windowSections
)

// excuses lets a quorum of replicas check a large section's digests and signatures for all.
//
// A section's root picks that quorum, and the other replicas are excused. Each still codes the section itself. It
// takes the entries as well formed once a quorum of its peers has said so of that root. One of those is correct, a
// correct replica says so only after checking every entry itself, and the answer depends on the bytes alone. In any
// other case it checks them after all, so its peers can cost it a little time and never change its result.
type excuses struct {
	cfg     node.Config
	metrics *metrics

	committee *wire.Committee // whose members said what is in heard
	heard     []recentRoots   // by seat, so that a flood from one evicts nobody else's

	quorumAt, missedAt time.Time
	timer              node.Timer // runs while the oldest slot waits for peers
	overdue            bool
}

// recentRoots has the time at which a peer spoke of each.
type recentRoots struct{ newer, older map[sig.Hash]wire.Time }

// at returns zero for any other root.
func (r *recentRoots) at(root sig.Hash) wire.Time { return max(r.newer[root], r.older[root]) }

func (r *recentRoots) add(root sig.Hash, now wire.Time) {
	if r.newer == nil || len(r.newer) >= keptRoots {
		r.newer, r.older = map[sig.Hash]wire.Time{}, r.newer
	}
	r.newer[root] = now
}

// excusedFrom reports whether a seat is not among those that check a section. It is safe in a Work.
func excusedFrom(root sig.Hash, entries int, committee *wire.Committee, seat uint8) bool {
	turn := (int(binary.BigEndian.Uint16(root[:])) + int(seat)) % committee.Size()
	return entries >= sharedEntries && turn >= committee.Quorum
}

// peers returns the chain's present committee, and forgets what an earlier one said: the liars of two may be a quorum.
func (x *excuses) peers() *wire.Committee {
	if present := x.cfg.Network.Executors(x.cfg.Self.Chain); present != x.committee {
		x.committee, x.heard = present, make([]recentRoots, present.Size())
	}
	return x.committee
}

// welcome reports whether the peers have lately been checking their sections.
func (x *excuses) welcome() bool { return x.quorumAt.After(x.missedAt.Add(excusePause)) }

// tell is called for a section in which this replica has itself found every entry well formed.
func (x *excuses) tell(p *parcel) {
	committee := x.peers()
	for _, peer := range committee.Nodes {
		if excusedFrom(p.root, len(p.entries), committee, peer.Index) {
			x.cfg.Send(&wire.WellFormed{Root: p.root}, peer)
		}
	}
}

// hear takes a peer's word, and reports whether a slot may have been waiting for just that.
func (x *excuses) hear(seat uint8, root sig.Hash) bool {
	x.peers()
	now := x.cfg.Now()
	if x.heard[seat].add(root, wire.TimeOf(now)); x.quorumFor(root, wire.TimeOf(now.Add(-inStep))) {
		x.quorumAt = now
	}
	return x.timer != nil && x.quorumFor(root, 0)
}

func (x *excuses) quorumFor(root sig.Hash, after wire.Time) bool {
	missing := x.peers().Quorum
	for i := range x.heard {
		if x.heard[i].at(root) > after {
			missing--
		}
	}
	return missing <= 0
}

// settle passes the sections that the peers have checked, and returns how many entries still rely on them.
func (x *excuses) settle(sections []*section) (awaited int) {
	for _, s := range sections {
		switch p := s.parcel; {
		case p == nil || !p.excused:
		case x.quorumFor(p.root, 0):
			p.excused = false
			x.metrics.excused.Add(float64(len(p.entries)))
		default:
			awaited += len(p.entries)
		}
	}
	return awaited
}

func (x *excuses) stopWaiting() {
	if x.timer != nil {
		x.timer.Cancel()
	}
	x.timer, x.overdue = nil, false
}

// awaitPeers settles the oldest queued slot's excused sections. If the peers are late, it checks all that it has.
func (e *executor) awaitPeers() {
	x := &e.inbox.excuses
	awaited := x.settle(e.queue[0].sections)
	switch {
	case awaited == 0:
		x.stopWaiting()
	case x.overdue || !x.welcome():
		x.stopWaiting()
		x.missedAt = e.Now()
		e.metrics.excusesMissed.Inc()
		for _, q := range e.queue[:e.gathering] {
			x.settle(q.sections)
			for _, s := range q.sections {
				if s.parcel != nil && s.parcel.excused {
					e.inbox.checkAfterAll(s.parcel)
				}
			}
		}
	case x.timer == nil:
		x.timer = e.After(peerPatience+time.Duration(awaited)*patiencePerEntry, func() {
			x.overdue = true
			e.advance()
		})
	}
}
