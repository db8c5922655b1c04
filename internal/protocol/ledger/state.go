// Package ledger holds the rules for what a block may contain.
//
// The rules are a pure function from a parent's State and a body to the next State, header and slices. They
// guarantee that each lane is extended only from where the parent left it, that each chain's reports form one chain
// and are at most ReportAge old, that quotas hold for batches and for verdicts, and that slot times lie at least
// LeastGap apart. A leader builds with the very code that voters check with. The rules assume that the signatures of
// the batches and reports were checked, which is the job of the sequencer's pool.
package ledger

import (
	"cmp"
	"iter"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// stateVersion 1 had no credit for verdicts, and no marks. A state with nothing for packs or withdrawals has the bytes of version 2.
const stateVersion = 3

// State is all that the rules remember after a block. It never changes once made, and its size does not depend on
// the length of the log.
type State struct {
	Slot wire.Slot
	View wire.View // the block's or, after a hand-over, the start of the next epoch
	Time wire.Time
	Hash sig.Hash

	ref wire.RegistryRef
	// registry is what ref names. It is not stored, so a decoded state lacks it.
	registry *wire.Network
	// slicing is the block's, from which the next one's is made. It is not stored either.
	slicing slicing
	// owedSince is no later than any work that a chain has yet to report on. It is zero in a decoded state.
	owedSince wire.Slot

	lanes  []lane // in the order of CompareLanes
	topics topics // the overview, then the chains
	quotas Quotas
	packs  []Packed // by storage group, up to the last that has any
}

type lane struct {
	id    wire.Lane
	next  uint64
	until wire.Slot // the latest LastSlot of its batches; past it none can be replayed, so the lane is forgotten
}

// Genesis is the state before slot 1.
func Genesis(n *wire.Network) *State {
	n = n.After(0)
	s := &State{Hash: n.ID, registry: n, quotas: NewQuotas(n)}
	s.topics.growTo(n.ChainCount() + 1)
	return s
}

// Registry is the one in force in the next slot. The caller must not let it learn anything.
func (s *State) Registry() *wire.Network { return s.registry }

// withRegistry completes a decoded state from a network that has learnt as much or more.
func (s *State) withRegistry(n *wire.Network) (*State, error) {
	if s.registry != nil {
		return s, nil
	}
	complete := *s
	if complete.registry = n.After(s.Slot); complete.registry.Registry() != s.ref {
		return nil, ErrRegistry
	}
	return &complete, nil
}

// LastSlice is the last slot in which a topic's slice was not empty, or zero.
func (s *State) LastSlice(id wire.ChainID) wire.Slot {
	if !s.topics.has(id) {
		return 0
	}
	return s.topics.at(id).lastSlice
}

// LastReport is the slot of a chain's newest admitted report.
func (s *State) LastReport(id wire.ChainID) wire.Slot { return s.topics.at(id).lastReport }

// Owing yields in order the chains for which Owes holds.
func (s *State) Owing(through wire.Slot) iter.Seq[wire.ChainID] {
	return func(yield func(wire.ChainID) bool) {
		for id := range s.topics.owing() {
			if s.Owes(id, through) && !yield(id) {
				return
			}
		}
	}
}

// Owes reports whether a chain has work in a slot up to this one that no admitted report covers.
func (s *State) Owes(id wire.ChainID, through wire.Slot) bool {
	unreported := s.topics.at(id).unreported
	return len(unreported) > 0 && unreported[0] <= through
}

// Busy reports whether a chain owes a report on which a bundle may depend, so that slots are needed at full pace.
func (s *State) Busy(n *wire.Network) bool {
	return s.topics.anyOwing(func(t *topic) bool { return t.awaited(n, s.Slot) })
}

// Concerned lists in order the chains that have to run this slot: those with a slice, and in a heartbeat those that owe a report.
func (s *State) Concerned() []wire.ChainID {
	concerned := slices.DeleteFunc(slices.Clone(s.slicing.touched), func(id wire.ChainID) bool { return id == wire.Overview })
	if s.Slot%s.registry.Params.Heartbeat == 0 {
		for id := range s.topics.owing() {
			concerned = append(concerned, id)
		}
		slices.Sort(concerned)
	}
	return slices.Compact(concerned)
}

// CompareLanes orders lanes by gateway, then nonce.
func CompareLanes(a, b wire.Lane) int {
	return cmp.Or(cmp.Compare(a.Gateway, b.Gateway), cmp.Compare(a.Nonce, b.Nonce))
}

func (s *State) findLane(id wire.Lane) (int, bool) {
	return slices.BinarySearchFunc(s.lanes, id, func(l lane, id wire.Lane) int { return CompareLanes(l.id, id) })
}

// NextSequence is the number of the batch that would extend a lane.
func (s *State) NextSequence(id wire.Lane) uint64 {
	if at, found := s.findLane(id); found {
		return s.lanes[at].next
	}
	return 0
}

func (s *State) laneCount(gateway uint8) (count int) {
	first, _ := s.findLane(wire.Lane{Gateway: gateway})
	for first+count < len(s.lanes) && s.lanes[first+count].id.Gateway == gateway {
		count++
	}
	return count
}

// Code implements codec.Value.
func (s *State) Code(c *codec.Coder) {
	version := s.topics.version()
	if len(s.packs) > 0 {
		version = stateVersion
	}
	c.VersionUpTo(&version, stateVersion)
	codec.Uint(c, &s.Slot)
	codec.Uint(c, &s.View)
	codec.Uint(c, &s.Time)
	s.Hash.Code(c)
	codec.Each(c, &s.lanes, wire.MaxList, func(c *codec.Coder, l *lane) {
		l.id.Code(c)
		codec.Uint(c, &l.next)
		codec.Uint(c, &l.until)
	})
	s.topics.code(c, version)
	s.quotas.Code(c)
	if s.ref.Code(c); version > 2 {
		s.codePacks(c)
	}
}
