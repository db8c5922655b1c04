package explorer

import (
	"context"
	"slices"

	"harborline.example/harborline/internal/process/api/sections"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// traceSlots is how many slots from a bundle's place on are searched for verdicts, besides the one that resolved it.
// A chain that keeps up gives its verdict within a few.
const traceSlots = 32

// lateSlots after an abort are searched for further refusals.
const lateSlots = 4

// trace is what the log says of a submission.
type trace struct {
	// Times has the time of each slot that was read, in microseconds since 1970.
	Times map[wire.Slot]wire.Time `json:"slot_times,omitempty"`
	// Partial says that a verdict may lie in slots that were not read.
	Partial bool `json:"partial,omitzero"`
}

type loggedVerdict struct {
	Ran    wire.Slot  `json:"ran_slot"` // zero for a no that the ledger has cast
	Logged wire.Slot  `json:"logged_slot"`
	Reason *pb.Reason `json:"reason"`
}

// trace finds the legs' verdicts in the slices of one chain, which is shown all verdicts of its bundles.
func (e *explorer) trace(ctx context.Context, shown *submission, found *sections.Found, chain wire.ChainID) error {
	place := wire.Place{Slot: wire.Slot(shown.Place.GetSlot()), Batch: uint16(shown.Place.GetBatch())}
	last := wire.Slot(shown.Slot)
	if last == 0 {
		last = max(place.Slot, e.newestSlot())
	}
	shown.Times = map[wire.Slot]wire.Time{}
	for slot := place.Slot; slot <= last; slot++ {
		if slot > place.Slot && (len(shown.Legs) == 1 || slot >= place.Slot+traceSlots) {
			shown.Partial, slot = len(shown.Legs) > 1 && slot < last, last
		}
		proven, err := e.source.Slice(ctx, chain, slot)
		if err != nil {
			return err
		}
		shown.Times[slot] = proven.Header.Time
		shown.noteVerdicts(proven, found, place)
	}
	if len(shown.Legs) > 1 && shown.Reason.GetCause() == wire.Failed.String() {
		e.findLateRefusals(ctx, shown, found, chain, place)
	}
	return nil
}

func (e *explorer) newestSlot() (newest wire.Slot) {
	for _, slot := range e.source.Pulse().Slots {
		newest = max(newest, slot.Slot)
	}
	return newest
}

// findLateRefusals looks past an abort, since it is chance which of several failing legs is logged first.
func (e *explorer) findLateRefusals(ctx context.Context, shown *submission, found *sections.Found, chain wire.ChainID, place wire.Place) {
	later, last := submission{Legs: slices.Clone(shown.Legs), Amounts: slices.Clone(shown.Amounts)}, min(wire.Slot(shown.Slot)+lateSlots, e.newestSlot())
	unheard := func(l leg) bool { return l.Verdict == nil && !l.Decides }
	for slot := wire.Slot(shown.Slot) + 1; slot <= last && slices.ContainsFunc(later.Legs, unheard); slot++ {
		proven, err := e.source.Slice(ctx, chain, slot)
		if err != nil {
			break // the page is true without them
		}
		later.noteVerdicts(proven, found, place)
	}
	for i, l := range later.Legs {
		if shown.Legs[i].Verdict == nil && l.Verdict != nil && !commits(l.Verdict.Reason) {
			shown.Legs[i].LateRefusal = l.Verdict.Reason
		}
	}
}

// noteVerdicts counts, as executors do, each chain's first verdict that has the bundle's place and chains.
func (s *submission) noteVerdicts(proven *wire.ProvenSlice, found *sections.Found, place wire.Place) {
	chains := found.Header.Chains()
	for _, report := range proven.Slice.Reports {
		at := slices.Index(chains, report.Chain)
		for _, v := range report.Verdicts {
			if at >= 0 && s.Legs[at].Verdict == nil && v.ID == found.ID && v.Place == place &&
				slices.Equal(v.Chains, chains) {
				reason := found.Header.Amounts.Judge(report.Chain, &v)
				s.Legs[at].Verdict = &loggedVerdict{report.Slot, proven.Header.Slot, &pb.Reason{
					Cause: reason.Cause.String(), Code: reason.Name, Detail: reason.Detail,
				}}
				if reason.Cause == wire.Committed {
					s.noteValues(found.Header.Amounts, report.Chain, v.Values)
				}
			}
		}
	}
}

func (s *submission) noteValues(amounts wire.OpenAmounts, setter wire.ChainID, values []uint64) {
	all := make([]uint64, len(amounts))
	amounts.Place(all, setter, values)
	for i, a := range amounts {
		if a.Setter == setter {
			s.Amounts[i].Value = &all[i]
		}
	}
}
