package executor

import (
	"math"
	"time"

	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/ingest"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/follower"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/retrieval"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// compareEvery is how often an observer asks for the executors' roots.
const compareEvery = 500 * time.Millisecond

// Audience is told in events how far an observer has come.
type Audience interface {
	// Installed says that the observer goes on from a state: at its start, and after a snapshot.
	Installed(history.Mark)
	// Changed takes each slot that has changed the root, in order.
	Changed(*run.Slot)
	// Reached takes each delivered slice, once all slots up to it have been told.
	Reached(*wire.ProvenSlice)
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
		return &seatless{Config: r.Config, of: r, audience: audience}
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

// OnDisk reports whether the state has outgrown the memory.
func (o Observer) OnDisk() bool { return o.running() && o.runner.OnDisk() }

// seatless is a signer that signs nothing. It is also a journal that keeps nothing, since no signature binds it.
type seatless struct {
	node.Config
	of       *replicator
	audience Audience

	noted      wire.Slot
	coming     []*wire.ProvenSlice // delivered, and not final yet
	comparedAt time.Time
	toCompare  wire.Slot // was final here at that time, so even a standby has it by the next
}

func (s *seatless) follow(o follower.Options) *follower.Follower {
	o.Signed, o.Remedy = true, "start this observer with an empty folder"
	return follower.New(s.Config, o)
}

func (s *seatless) installed(wire.Slot) {
	mark, _ := s.of.runner.Newest()
	s.audience.Installed(mark)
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
	final := s.of.runner.Final()
	for len(s.coming) > 0 && s.coming[0].Header.Slot <= final {
		s.audience.Reached(s.coming[0])
		s.coming[0], s.coming = nil, s.coming[1:]
	}
	if now.Sub(s.comparedAt).Abs() >= compareEvery {
		if s.toCompare != 0 && !s.of.runner.Behind() { // or the executors may have forgotten that root
			s.Send(&wire.AskSignedRoot{Slot: s.toCompare}, s.Network.Executors(s.Self.Chain).Nodes...)
		}
		s.comparedAt, s.toCompare = now, final-final%wire.ComparedSlots
	}
	return time.Time{}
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
func (*seatless) SlotRan(*run.Slot)                     {}
func (*seatless) Sign(sig.Hash, *wire.TreeSignature)    {}
func (*seatless) receive(wire.NodeID, wire.Message)     {}
func (*seatless) registryChanged() error                { return nil }
func (*seatless) chores()                               {}
func (*seatless) beginTurn(time.Time) ingest.Mode       { return ingest.Ordered }
func (*seatless) afterSlots(time.Time) time.Time        { return time.Time{} }
func (*seatless) resting() bool                         { return false }
func (*seatless) stalled() bool                         { return false }
func (*seatless) close() error                          { return nil }
