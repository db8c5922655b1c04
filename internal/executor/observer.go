package executor

import (
	"math"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/ingest"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// askAgainAfter is how long an observer waits for an executor's root.
	askAgainAfter = 500 * time.Millisecond
	// maxUnsigned slices wait for their roots to be signed. Older ones are passed over.
	maxUnsigned = wire.ComparedSlots
)

// Audience is told in events how far an observer has come.
type Audience interface {
	// Installed says that the observer goes on from a state: at its start, and after a snapshot.
	Installed(history.Mark)
	// Changed takes each slot that has changed the root, in order. The executors may yet sign another.
	Changed(*run.Slot)
	// Reached takes a delivered slice and the last change of the root up to it, once a quorum of the executors has signed all that the
	// program has done by then.
	Reached(*wire.ProvenSlice, wire.SlotRoot)
}

// Observer is the core of a replica without a seat or a key. It sends what an executor would send to sequencers and peers,
// and its host has gateways answer that.
type Observer struct{ *replicator }

// ObserverOf is an observer's node.Config.Self, which is none of the chain's seats.
func ObserverOf(chain wire.ChainID) wire.NodeID {
	return wire.NodeID{Role: wire.RoleExecutor, Chain: chain, Index: math.MaxUint8}
}

// StartObserver is Start for an observer.
func StartObserver(
	cfg node.Config, program replica.Program, genesis func() ([]byte, error), sections retrieval.Elsewhere, audience Audience,
) (Observer, error) {
	var o Observer
	_, err := startReplicator(cfg, program, genesis, func(r *replicator) signer {
		o.replicator = r
		r.fetcher.Use(sections)
		return &seatless{Config: r.Config, of: r, audience: audience, asked: map[wire.NodeID]rootQuestion{}}
	})
	return o, err
}

// Agreed is the newest slot up to which a quorum of the executors has signed the observer's own roots.
func (o Observer) Agreed() wire.Slot {
	if !o.running() {
		return 0
	}
	return o.checkpointer.Agreed()
}

// HistorySince is the slot after which the observer's history has no gap.
func (o Observer) HistorySince() wire.Slot {
	if !o.running() {
		return 0
	}
	return o.checkpointer.HistorySince()
}

// SuspectStore takes the error of a read from a link to the newest checkpoint.
func (o Observer) SuspectStore(err error) {
	if o.running() {
		o.checkpointer.SuspectStore(err)
	}
}

// OnDisk reports whether the state has outgrown the memory.
func (o Observer) OnDisk() bool { return o.running() && o.runner.OnDisk() }

// seatless is a signer that signs nothing. It is also a journal that keeps nothing, since no signature binds it.
type seatless struct {
	node.Config
	of       *replicator
	audience Audience

	noted    wire.Slot
	coming   []*wire.ProvenSlice // delivered, and not final yet
	unsigned []unsignedSlice     // final, and not told yet
	asked    map[wire.NodeID]rootQuestion
	acts     programActs
}

type unsignedSlice struct {
	*wire.ProvenSlice
	root wire.SlotRoot
	// needs is the last slot up to it in which the program had a say. A signed root of that slot or a later one covers it.
	needs wire.Slot
}

// rootQuestion is the last that an executor was asked.
type rootQuestion struct {
	slot     wire.Slot
	at       time.Time
	answered bool
}

func (s *seatless) follow(o follower.Options) *follower.Follower {
	o.Signed, o.Remedy = true, "start this observer with an empty folder"
	return follower.New(s.Config, o)
}

func (s *seatless) installed(slot wire.Slot) {
	s.acts = programActs{last: max(slot, 1), stepped: slot, busy: s.busy()}
	mark, _ := s.of.runner.Newest()
	s.audience.Installed(mark)
	s.unsigned = nil // the roots that are signed from now on say nothing about those
	for len(s.coming) > 0 && s.coming[0].Header.Slot < mark.Slot {
		s.coming = s.coming[1:]
	}
}

func (s *seatless) delivered(p *wire.ProvenSlice) { s.coming = append(s.coming, p) }

func (s *seatless) SlotFinal(slot *run.Slot) {
	if slot.Record != nil {
		s.audience.Changed(slot)
	}
}

func (s *seatless) endTurn(now time.Time) time.Time {
	for len(s.coming) > 0 && s.coming[0].Header.Slot <= s.of.runner.Final() {
		p := s.coming[0]
		needs := s.acts.lastUpTo(p)
		if mark, ok := s.of.runner.MarkAt(p.Header.Slot); ok {
			s.unsigned = append(s.unsigned[max(len(s.unsigned)+1-maxUnsigned, 0):], unsignedSlice{p, mark.SlotRoot, needs})
		}
		s.coming[0], s.coming = nil, s.coming[1:]
	}
	for len(s.unsigned) > 0 && s.unsigned[0].needs <= s.of.checkpointer.Agreed() {
		s.audience.Reached(s.unsigned[0].ProvenSlice, s.unsigned[0].root)
		s.unsigned[0], s.unsigned = unsignedSlice{}, s.unsigned[1:]
	}
	if len(s.unsigned) == 0 {
		return time.Time{}
	}
	return s.askRoots(now, s.unsigned[len(s.unsigned)-1])
}

// askRoots keeps one question open to each executor, so that one which is slow or dead costs few.
func (s *seatless) askRoots(now time.Time, newest unsignedSlice) (deadline time.Time) {
	head := newest.Header.Slot
	for _, executor := range s.Network.Executors(s.Self.Chain).Nodes {
		last := s.asked[executor]
		if covers := last.slot >= newest.needs; (last.answered && !covers) || now.Sub(last.at).Abs() >= askAgainAfter {
			// An idle chain's executors hear of empty slots late, so the earliest slot is the quickest. One that has just started may lack it.
			last = rootQuestion{slot: max(newest.needs, head-min(head, wire.ComparedSlots/2)), at: now}
			if covers {
				last.slot = head
			}
			s.asked[executor] = last
			s.Send(&wire.AskSignedRoot{Slot: last.slot}, executor)
		}
		deadline = timing.Earliest(deadline, last.at.Add(askAgainAfter))
	}
	return deadline
}

func (s *seatless) receive(from wire.NodeID, m wire.Message) {
	if root, ok := m.(*wire.SignedRoot); ok && root.Slot == s.asked[from].slot {
		s.asked[from] = rootQuestion{root.Slot, s.asked[from].at, true}
	}
}

func (s *seatless) Note(slot wire.Slot, _ sig.Hash, noted func()) {
	s.noted = slot
	s.After(0, noted)
}

func (s *seatless) open(wire.Slot) (run.Journal, error) { return s, nil }
func (s *seatless) Noted() wire.Slot                    { return s.noted }
func (*seatless) Earlier() wire.Slot                    { return 0 }
func (*seatless) Confirm(sig.Hash) error                { return nil }
func (*seatless) Vouched(sig.Hash) (sig.Hash, bool)     { return sig.Hash{}, false }
func (*seatless) Checked(wire.SectionDigests, int)      {}
func (*seatless) Sign(sig.Hash, *wire.TreeSignature)    {}
func (*seatless) registryChanged() error                { return nil }
func (*seatless) chores()                               {}
func (*seatless) beginTurn(time.Time) ingest.Mode       { return ingest.Ordered }
func (*seatless) afterSlots(time.Time) time.Time        { return time.Time{} }
func (*seatless) resting() bool                         { return false }
func (*seatless) stalled() bool                         { return false }
func (*seatless) handOver()                             {}
func (*seatless) close() error                          { return nil }
