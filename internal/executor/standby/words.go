package standby

import (
	"math"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// A primary vouches in bulk: at a turn that comes vouchEvery after its last word, or once vouchEntries have
	// gathered, which bounds what a takeover has to catch up on. It wakes for this only after vouchLatest.
	vouchEvery, vouchLatest = 60 * time.Millisecond, 110 * time.Millisecond
	vouchEntries            = 64
	// keptRoots of each peer are remembered at least, and twice as many at most: more than a window of sections.
	keptRoots = 2048
)

// words is what replicas tell each other of the sections that they have checked.
//
// Once a quorum of its peers has named the same root and digest of data, a replica takes it that those data give that root, and
// that their entries are well formed. One of those peers is correct, a correct replica says so only after coding the section and
// checking every entry itself, and the answer depends on the bytes alone.
type words struct {
	cfg node.Config

	committee *wire.Committee // whose members said what is in heard
	standbys  []wire.NodeID
	heard     []recentRoots // by seat, so that a flood from one evicts nobody else's
	lateness  lateness

	untold        wire.WellFormed
	untoldEntries int
	toldAt        time.Time
}

type recentRoots struct {
	newer, older map[sig.Hash]sig.Hash // the digest of each root's data
	at           time.Time             // of the newest
}

func (r *recentRoots) add(section wire.SectionDigests) {
	if r.newer == nil || len(r.newer) >= keptRoots {
		r.newer, r.older = map[sig.Hash]sig.Hash{}, r.newer
	}
	r.newer[section.Root] = section.Data
}

func (r *recentRoots) dataOf(root sig.Hash) (data sig.Hash, heard bool) {
	if data, heard = r.newer[root]; !heard {
		data, heard = r.older[root]
	}
	return data, heard
}

// peers returns the chain's present committee, and forgets what an earlier one said: the liars of two may be a quorum.
func (w *words) peers() *wire.Committee {
	present := w.cfg.Network.Executors(w.cfg.Self.Chain)
	if present != w.committee {
		w.committee, w.heard = present, make([]recentRoots, present.Size())
		w.standbys, w.lateness.worst = nil, make([][3]time.Duration, present.Size())
		for _, id := range present.Nodes {
			if present.Standby(id.Index) {
				w.standbys = append(w.standbys, id)
			}
		}
	}
	return present
}

// Hear takes a peer's word.
func (w *words) Hear(seat uint8, m *wire.WellFormed) {
	if int(seat) < w.peers().Size() {
		w.heard[seat].at = w.cfg.Now()
		w.lateness.hear(seat, time.Duration(m.LateMillis)*time.Millisecond)
		for _, section := range m.Sections {
			w.heard[seat].add(section)
		}
	}
}

// PeersVouch reports whether a quorum of peers has lately vouched for sections. A standby that has taken over for their
// answers then still gets their word for most large ones before the slot, and need not check those ahead.
func (w *words) PeersVouch() bool {
	quorum, now := w.peers().Quorum, w.cfg.Now()
	for i := range w.heard {
		if now.Sub(w.heard[i].at).Abs() < wordInTime {
			quorum--
		}
	}
	return quorum <= 0
}

// Vouched reports whether a quorum of peers has found every entry of a section well formed, and returns the digest of its data.
func (w *words) Vouched(root sig.Hash) (data sig.Hash, vouched bool) {
	data, peers := w.count(root)
	return data, peers >= w.peers().Quorum
}

// count returns the data for which most peers have vouched under a root, and how many have.
func (w *words) count(root sig.Hash) (data sig.Hash, peers int) {
	w.peers()
	said := make([]sig.Hash, 0, 4)
	for i := range w.heard {
		if d, heard := w.heard[i].dataOf(root); heard {
			said = append(said, d)
		}
	}
	for _, d := range said {
		same := 0
		for _, other := range said {
			if other == d {
				same++
			}
		}
		if same > peers {
			data, peers = d, same
		}
	}
	return data, peers
}

func (w *words) note(section wire.SectionDigests, entries int) {
	if len(w.standbys) == 0 {
		return
	}
	w.untold.Sections = append(w.untold.Sections, section)
	w.untoldEntries += entries
	if len(w.untold.Sections) == wire.MaxWellFormed {
		w.send(w.cfg.Now())
	}
}

// Unanswered is told the age of a slot for which this replica could not answer until now.
func (w *words) Unanswered(age time.Duration) {
	w.untold.LateMillis = max(w.untold.LateMillis, uint16(min(max(age.Milliseconds(), 0), math.MaxUint16)))
}

func (w *words) tell(now time.Time) (deadline time.Time) {
	if len(w.untold.Sections) == 0 {
		return time.Time{}
	}
	if w.untoldEntries < vouchEntries && now.Sub(w.toldAt).Abs() < vouchEvery {
		return w.toldAt.Add(vouchLatest)
	}
	w.send(now)
	return time.Time{}
}

func (w *words) send(now time.Time) {
	w.cfg.SendLazy(&w.untold, w.standbys...)
	w.untold = wire.WellFormed{Sections: w.untold.Sections[:0]}
	w.untoldEntries, w.toldAt = 0, now
}
