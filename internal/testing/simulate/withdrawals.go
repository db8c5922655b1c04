package simulate

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// plannedWithdrawal is to a withdrawal what a plannedVerdict is to a verdict.
type plannedWithdrawal struct {
	wire.Withdrawal
	from wire.Slot
}

// planWithdrawal has the forger withdraw at any time, whatever it says of the bundle and whether or not any call waits.
func (f *forger) planWithdrawal(h wire.Header, place wire.Place) {
	if len(h.Legs) < 2 || !f.registry.RulesAt(place.Slot).Since6() || !f.lie("forger withdraws", 0.3) {
		return
	}
	if f.lie("forger hides the deciding leg", 0.3) {
		h.Decider = 0
	}
	turns := f.Network.Params.TurnsToWithdraw(place, len(h.Legs), 0)
	from := pick(f.run, place.Slot, turns.Silent, turns.Stalled)
	f.withdrawals = append(f.withdrawals, plannedWithdrawal{wire.Withdrawal{Place: place, Header: codec.Encode(&h)}, from})
}

// dueWithdrawals returns those for the forger's report of a slot.
func (f *forger) dueWithdrawals(slot wire.Slot) (due []wire.Withdrawal) {
	var later []plannedWithdrawal
	for _, w := range f.withdrawals {
		if w.from > slot {
			later = append(later, w)
		} else if len(due) < wire.MaxWithdrawals {
			due = append(due, w.Withdrawal)
		}
	}
	f.withdrawals = later
	return due
}

// checkCast holds the noes that the ledger has cast in a slot to the headers that the clients signed.
func (w *witness) checkCast(slot wire.Slot, r *wire.Report) {
	for _, v := range r.Verdicts {
		s := w.traffic.byID[v.ID]
		if s == nil {
			continue
		}
		w.saw("path/a no is cast for an overdue chain")
		w.holds(logRules, r.Chain != s.Header.Decider, "slot %d casts a no for the deciding chain %d", slot, r.Chain)
		w.holds(logRules, slot > v.Place.Slot+w.Network.Params.Heartbeat,
			"slot %d casts a no for chain %d, whose leg is only from slot %d", slot, r.Chain, v.Place.Slot)
	}
}
