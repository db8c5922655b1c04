package executor

import (
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
)

// programActs are the slots in which an observer's program had a say. The others, such as one that only has the chain's own report, follow
// from the log and the state before. So they need no signature, which executors that have died since would never give.
type programActs struct {
	last    wire.Slot   // up to the last slice
	later   []wire.Slot // past that
	stepped wire.Slot   // the newest slot that has run
	busy    bool        // it left calls or a migration to go on with
}

func (s *seatless) busy() bool {
	summary := s.of.runner.Summary()
	return summary.Unresolved || summary.Migrating
}

func (s *seatless) SlotRan(slot *run.Slot) {
	a, chain, busy := &s.acts, s.Network.Chain(s.Self.Chain), s.busy()
	ran := slot.Fuel > 0 || len(slot.Outcomes) > 0 || len(slot.Writes) > 0
	upgraded := chain.VersionAt(slot.Slot) != chain.VersionAt(a.stepped) ||
		s.Network.ChainRulesAt(s.Self.Chain, slot.Slot) != s.Network.ChainRulesAt(s.Self.Chain, a.stepped)
	if ran || upgraded || busy || a.busy {
		a.later = append(a.later, slot.Slot)
	}
	a.stepped, a.busy = slot.Slot, busy
}

// lastUpTo is asked about each final slice, in order.
func (a *programActs) lastUpTo(p *wire.ProvenSlice) wire.Slot {
	for ; len(a.later) > 0 && a.later[0] <= p.Header.Slot; a.later = a.later[1:] {
		a.last = a.later[0]
	}
	if len(p.Slice.Batches) > 0 {
		a.last = max(a.last, p.Header.Slot)
	}
	return a.last
}
