package gateway

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/recent"
	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/wire"
)

// logWord is the log's word in place of a chain's.
type logWord struct {
	pointer wire.LogProof
	word    proof.Word
}

func (l leg) commits() bool {
	return l.outcome.Attestation != nil && l.outcome.Outcome.Reason.Cause == wire.Committed
}

func (l leg) aborts() bool { return l.outcome.Attestation != nil && !l.commits() }

func (l leg) absent() bool { return l.absence != nil && l.absence.signed != nil }

// denies reports whether there is word that the submission did not commit on the leg's chain, and no longer can.
func (l leg) denies() bool { return l.aborts() || l.absent() || l.fromLog != nil }

func (l leg) silent() bool { return !l.commits() && !l.denies() }

// shows reports whether the leg's word is that its chain was given the submission at a place.
func (l leg) shows(place wire.Place) bool {
	return (l.outcome.Attestation != nil && l.outcome.Outcome.Place == place) ||
		(l.fromLog != nil && l.fromLog.pointer.Copy == place)
}

// forgetRetired drops a word whose signers were replaced while it waited for the other chains. A poll gets it again.
func (l *leg) forgetRetired(current *wire.Committee) {
	if l.signers != current {
		l.outcome = ChainOutcome{}
	}
	if l.absence != nil && l.absence.Committee() != current {
		l.absence = nil
	}
}

// resolved takes one chain's outcome.
func (s *flights) resolved(f *flight, o ChainOutcome, now time.Time) {
	if l := f.legOn(o.Attestation.Statement.Chain); l != nil {
		l.outcome, l.signers = o, s.net.Executors(l.chain)
		s.conclude(f, now)
	}
}

// conclude ends a flight once all its chains agree whether it committed. No chain's word counts for another.
func (s *flights) conclude(f *flight, now time.Time) {
	for i := range f.legs {
		f.legs[i].forgetRetired(s.net.Executors(f.legs[i].chain))
	}
	switch {
	case f.committed():
		u := Update{Stage: Final, Outcomes: make([]ChainOutcome, len(f.legs))}
		for i := range f.legs {
			u.Outcomes[i] = f.legs[i].outcome
		}
		s.finish(f, u, u.Outcomes[0].Outcome.Place, u.Outcomes[0].Attestation.Statement.Slot, now)
	case !slices.ContainsFunc(f.legs, leg.denies):
	case slices.ContainsFunc(f.legs, func(l leg) bool { return !l.denies() }):
		s.inquests.consider(f)
	default:
		if u := f.denial(); u.Abort == nil {
			s.tell(f, u)
		} else {
			s.finish(f, u, u.Abort.Place, u.Abort.Slot, now)
		}
	}
}

// committed holds the chains to one place and slot, as clients do.
func (f *flight) committed() bool {
	first := &f.legs[0].outcome
	for i := range f.legs {
		if l := &f.legs[i]; !l.commits() || l.outcome.Outcome.Place != first.Outcome.Place ||
			l.outcome.Attestation.Statement.Slot != first.Attestation.Statement.Slot {
			return false
		}
	}
	return true
}

// denial gathers one word for each chain.
func (f *flight) denial() Update {
	u, words := Update{Stage: Final}, make([]proof.Word, len(f.legs))
	for i := range f.legs {
		switch l := &f.legs[i]; {
		case l.aborts():
			u.Outcomes = append(u.Outcomes, l.outcome)
			words[i] = proof.WordOf(&l.outcome.Attestation.Statement, &l.outcome.Outcome)
		case l.absent():
			u.Absences, words[i] = append(u.Absences, l.absence.signed), proof.Word{Chain: l.chain}
		default:
			u.LogProofs, words[i] = append(u.LogProofs, l.fromLog.pointer), l.fromLog.word
		}
	}
	if u.Abort = proof.AbortOf(words); u.Abort == nil {
		u.Stage = Expired
	}
	return u
}

func (s *flights) finish(f *flight, u Update, place wire.Place, slot wire.Slot, now time.Time) {
	// The executors may be ahead of our own sequencer. But one chain alone can name any place.
	if !slices.ContainsFunc(f.legs, func(l leg) bool { return !l.shows(place) }) {
		s.saved(f, place, now)
	}
	f.place, f.timing.Final = place, now.Sub(f.arrived)
	cause := wire.Committed
	if u.Abort != nil {
		cause = u.Abort.Reason.Cause
	} else {
		s.toFinal.observe(f.timing.Final - f.timing.Saved)
	}
	if f.running {
		s.admitter.chains[f.legs[0].chain].window.Passed(now, 1, f.timing.Final-f.timing.Saved)
	}
	s.metrics.finished.Inc()
	legs := make([]recent.Leg, 0, wire.MaxLegs)
	for i := range f.legs {
		legs = append(legs, recent.Leg{Chain: f.legs[i].chain, Signer: f.legs[i].signer})
	}
	s.Finished(f.id, slot, cause, f.timing, legs, now)
	s.tell(f, u)
}
