package simulate

import (
	"bytes"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/ledger"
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

// admitted is a chain's newest report: the slot that it is of, and the one that has it.
type admitted struct{ of, in wire.Slot }

// checkCasts holds the noes that the ledger has cast in a slot to the manual's conditions, and to the headers that the clients signed.
func (l *finalLog) checkCasts(entry *ledger.Entry) {
	reports := entry.Block.Body.Reports
	for i := range reports {
		l.lastReports[reports[i].Chain] = admitted{reports[i].Slot, entry.Slot()}
	}
	if !slices.ContainsFunc(reports, func(r wire.Report) bool { return len(r.Withdrawals) > 0 }) {
		return
	}
	for _, chain := range entry.Touched() {
		for _, r := range entry.Prove(chain).Slice.Reports {
			for i := 0; r.Cast() && i < len(r.Verdicts); i++ {
				l.checkCast(entry.Slot(), reports, r.Chain, &r.Verdicts[i])
			}
		}
	}
}

func (l *finalLog) checkCast(slot wire.Slot, reports []wire.Report, chain wire.ChainID, no *wire.Verdict) {
	s := l.traffic.byID[no.ID]
	if s == nil {
		return
	}
	l.saw("path/a no is cast for an overdue chain")
	h, header := &s.Header, codec.Encode(&s.Header)
	l.holds(logRules, chain != h.Decider, "slot %d casts a no for the deciding chain %d", slot, chain)
	withdraws := func(r wire.Report) bool {
		return r.Chain != chain && h.LegOn(r.Chain) >= 0 && slices.ContainsFunc(r.Withdrawals, func(w wire.Withdrawal) bool {
			return w.Place == no.Place && bytes.Equal(w.Header, header)
		})
	}
	l.holds(logRules, slices.ContainsFunc(reports, withdraws), "slot %d casts a no for chain %d, though no other of the bundle withdraws", slot, chain)

	// These are the manual's 16 and 50 slots, for the run's parameters.
	p := l.Network.Params
	margin := max(p.Patience, p.ReportAge/4)
	ifSilent, otherwise := max(p.Heartbeat, margin*4/5), p.Patience+(p.Patience+1)/2+margin
	age, last := slot-no.Place.Slot, l.lastReports[chain]
	silent := last.of < no.Place.Slot && slot-last.in > p.Heartbeat
	onlyOtherDecides := len(h.Legs) == 2 && h.Decider != 0
	l.holds(logRules, slot > no.Place.Slot && age > ifSilent && (silent || (age > otherwise && !onlyOtherDecides)),
		"slot %d casts a no for chain %d, whose leg is from slot %d, and whose last report is %+v", slot, chain, no.Place.Slot, last)
}

// checkWithdrawals takes a slot that the twin has run. A chain withdraws only while a call waits, so it has more open than the one leg.
func (t *twin) checkWithdrawals(r *wire.Report) {
	if r != nil && len(r.Withdrawals) > 0 {
		open := t.replica.Chain.Stats() // a leg that waits outside its sender's line counts only as open
		t.holds(logRules, open.Waiting > 0 || open.OpenLegs > 1, "chain %d withdraws in slot %d, though no call waits", t.chain, r.Slot)
	}
}
