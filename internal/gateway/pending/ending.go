package pending

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/update"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

// logWord is the log's word in place of a chain's.
type logWord struct {
	pointer wire.LogProof
	word    proof.Word
}

func (l leg) commits() bool {
	return l.outcome != nil && l.outcome.Outcome.Reason.Cause == wire.Committed
}

func (l leg) aborts() bool { return l.outcome != nil && !l.commits() }

func (l leg) absent() bool { return l.absence != nil && l.absence.signed != nil }

// denies reports whether there is word that the submission did not commit on the leg's chain, and no longer can.
func (l leg) denies() bool { return l.aborts() || l.absent() || l.fromLog != nil }

func (l leg) silent() bool { return !l.commits() && !l.denies() }

func (l leg) mayYetAnswer() bool {
	return l.silent() && (l.absence == nil || l.absence.forgot.Count() < l.absence.Committee().Quorum)
}

// shows reports whether the leg's word is that its chain was given the submission at a place.
func (l leg) shows(place wire.Place) bool {
	return (l.outcome != nil && l.outcome.Outcome.Place == place) || (l.fromLog != nil && l.fromLog.pointer.Copy == place)
}

// forgetRetired drops a word whose signers were replaced while it waited for the other chains. A poll gets it again.
func (l *leg) forgetRetired(n *wire.Network) {
	current := n.Executors(l.chain)
	if l.signers != current || (l.outcome != nil && l.outcome.Attestation.Retired(n)) {
		l.outcome = nil
	}
	if l.absence != nil && l.absence.Committee() != current {
		l.absence = nil
	}
}

// words is what a turn has brought that may end flights. Only its end decides, since any event can retire their signers.
type words struct {
	outcomes []signedOutcomes
	flights  []*flight // that have a new word of another kind
}

// signedOutcomes are under one attestation. Flights keep pointers into the list.
type signedOutcomes struct {
	list    []update.ChainOutcome
	signers *wire.Committee
	checked bool // their signatures are known to hold
}

func (t *Table) needsCheck(chain wire.ChainID, list []wire.ProvenOutcome) bool {
	for i := range list {
		id := &list[i].Outcome.ID
		if t.cfg.Log.LooksUp(*id, chain) {
			return true
		}
		if t.needChecks > 0 {
			if f := t.byID[*id]; f != nil && f.needsCheck {
				return true
			}
		}
	}
	return false
}

// demandCheck is for a flight that has got its first watcher who needs true signatures. A poll gets those again.
func (t *Table) demandCheck(f *flight) {
	f.needsCheck = true
	t.needChecks++
	for i := range f.legs {
		if l := &f.legs[i]; !l.checked {
			l.outcome = nil
		}
	}
}

// resolved takes outcomes of one chain.
func (t *Table) resolved(list []update.ChainOutcome, checked bool) {
	for i := 0; checked && i < len(list); i++ {
		t.cfg.Log.Outcome(list[i])
	}
	signers := t.cfg.Network.Executors(list[0].Attestation.Statement.Chain)
	t.words.outcomes = append(t.words.outcomes, signedOutcomes{list, signers, checked})
}

// heard follows a flight's absence, or word from the log.
func (t *Table) heard(f *flight) { t.words.flights = append(t.words.flights, f) }

// decide ends the flights that the turn's words allow.
func (t *Table) decide(now time.Time) {
	all := t.words
	t.words = words{}
	for _, o := range all.outcomes {
		t.takeOutcomes(o, now)
	}
	for _, f := range all.flights {
		if !f.over {
			t.conclude(f, now)
		}
	}
}

func (t *Table) takeOutcomes(signed signedOutcomes, now time.Time) {
	list, signers := signed.list, signed.signers
	chain := list[0].Attestation.Statement.Chain
	if signers != t.cfg.Network.Executors(chain) || list[0].Attestation.Retired(t.cfg.Network) { // a poll gets them again
		return
	}
	for i := range list {
		o := &list[i]
		f := t.byID[o.Outcome.ID]
		if f == nil || (f.needsCheck && !signed.checked) {
			continue
		}
		l := f.legOn(chain)
		if l == nil {
			continue
		}
		l.outcome, l.signers, l.checked = o, signers, signed.checked
		t.settlePass(f, chain, o.Outcome.Place, now)
		if !f.bundle() && l.commits() { // the usual case needs no list of its own
			t.commit(f, list[i:i+1:i+1], now)
		} else {
			t.conclude(f, now)
		}
	}
}

// conclude ends a flight once all its chains agree whether it committed. No chain's word counts for another.
func (t *Table) conclude(f *flight, now time.Time) {
	for i := range f.legs {
		f.legs[i].forgetRetired(t.cfg.Network)
	}
	switch {
	case f.committed():
		outcomes := make([]update.ChainOutcome, len(f.legs))
		for i := range f.legs {
			outcomes[i] = *f.legs[i].outcome
		}
		t.commit(f, outcomes, now)
	case !slices.ContainsFunc(f.legs, leg.denies): // a poll makes it a suspect if it stays so
	case slices.ContainsFunc(f.legs, func(l leg) bool { return !l.denies() }):
		t.suspect(f)
	default:
		if u := f.denial(); u.Abort == nil {
			t.tell(f, &u)
		} else {
			t.finish(f, &u, u.Abort.Place, u.Abort.Slot, now)
		}
	}
}

// committed holds the chains to one place and slot, as clients do.
func (f *flight) committed() bool {
	first := f.legs[0].outcome
	for i := range f.legs {
		if l := &f.legs[i]; !l.commits() || l.outcome.Outcome.Place != first.Outcome.Place ||
			l.outcome.Attestation.Statement.Slot != first.Attestation.Statement.Slot {
			return false
		}
	}
	return true
}

func (t *Table) commit(f *flight, outcomes []update.ChainOutcome, now time.Time) {
	u := update.Update{Stage: update.Final, Outcomes: outcomes}
	t.finish(f, &u, outcomes[0].Outcome.Place, outcomes[0].Attestation.Statement.Slot, now)
}

// commitByLog ends a flight whose commit the log has proven, once at least one chain has signed the same. The log speaks
// for each chain that is silent, or that says anything else.
func (t *Table) commitByLog(f *flight, c logCommit, now time.Time) {
	u := update.Update{Stage: update.Final}
	for i := range f.legs {
		l := &f.legs[i]
		l.forgetRetired(t.cfg.Network)
		if l.commits() && l.outcome.Outcome.Place == c.place && l.outcome.Attestation.Statement.Slot == c.slot {
			u.Outcomes = append(u.Outcomes, *l.outcome)
		} else {
			until := c.place.Slot + t.cfg.Network.Params.Deadline
			u.LogProofs = append(u.LogProofs, wire.LogProof{Chain: l.chain, Copy: c.place, Until: until})
		}
	}
	if len(u.Outcomes) > 0 {
		t.saved(f, c.place, now)
		t.finish(f, &u, c.place, c.slot, now)
	}
}

// denial gathers one word for each chain.
func (f *flight) denial() update.Update {
	u, words := update.Update{Stage: update.Final}, make([]proof.Word, len(f.legs))
	for i := range f.legs {
		switch l := &f.legs[i]; {
		case l.aborts():
			u.Outcomes = append(u.Outcomes, *l.outcome)
			words[i] = proof.WordOf(&l.outcome.Attestation.Statement, &l.outcome.Outcome)
		case l.absent():
			u.Absences, words[i] = append(u.Absences, l.absence.signed), proof.Word{Chain: l.chain}
		default:
			u.LogProofs, words[i] = append(u.LogProofs, l.fromLog.pointer), l.fromLog.word
		}
	}
	u.Abort = proof.AbortOf(words)
	if u.Abort == nil {
		u.Stage = update.Expired
	}
	return u
}

func (t *Table) finish(f *flight, u *update.Update, place wire.Place, slot wire.Slot, now time.Time) {
	// The executors may be ahead of our own sequencer. But one chain alone can name any place.
	if place.Slot != 0 && !slices.ContainsFunc(f.legs, func(l leg) bool { return !l.shows(place) }) {
		t.saved(f, place, now)
	}
	f.place, f.timing.Final = place, now.Sub(f.arrived)
	cause := wire.Committed
	if u.Abort != nil {
		cause = u.Abort.Reason.Cause
	} else {
		t.toFinal.Observe(min(f.timing.Final-f.timing.Saved, longestSample))
	}
	if f.state == running && slot >= f.orderedIn { // an earlier copy's outcome says nothing of this one's slot
		t.cfg.Admission.Answered(f.legs[0].chain, f.orderedIn, now)
		f.state = loose
	}
	// A question about an id, or a copy of a submission that had ended when it came, is no new outcome.
	if f.state != passive && slot > f.cameAfter {
		t.record(f, slot, cause, now)
		t.cfg.Admission.Ended(f.claims, cause, now)
	}
	t.tell(f, u)
}

func (t *Table) record(f *flight, slot wire.Slot, cause wire.Cause, now time.Time) {
	t.metrics.finished.Inc()
	t.legs = t.legs[:0]
	for i := range f.legs {
		t.legs = append(t.legs, f.legs[i].chain)
	}
	t.cfg.Recent.Finished(f.ID, slot, cause, f.timing, t.legs, now)
}
