package gateway

import (
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// Executors send outcomes unasked, so polls only mend losses.
const (
	leastPollPause = 150 * time.Millisecond
	mostPollPause  = time.Second
	// A chain that has not reached a submission would only be slowed by questions, so it gets one poll in so many,
	// in case it is the reports that are held up.
	insistEvery = 4
)

var errForgotten = refusal.New(refusal.OutcomeUnknown, "the submission expired too long ago to say whether it ran")

// absence is what a chain's executors have said of an id that is past its expiry.
type absence struct {
	*statementPetition
	forgot wire.MemberSet
}

// outcomeQuestions gathers ids, to ask each chain's executors once.
type outcomeQuestions map[wire.ChainID][]wire.Wanted

func (q outcomeQuestions) send(g *Gateway) {
	for _, chain := range slices.Sorted(maps.Keys(q)) {
		g.cfg.Send(&wire.AskOutcomes{IDs: q[chain]}, g.net.Executors(chain).Nodes...)
	}
}

// askAbout follows a submission that is too late to be ordered. An earlier copy of it may have been.
func (s *flights) askAbout(f *flight) {
	s.late = append(s.late, f)
	s.askLate.set(gatherFor)
}

// pollLater asks about those of a group that are still waiting after a pause, and goes on until none is.
func (s *flights) pollLater(group []*flight, tries int) {
	s.cfg.After(s.toFinal.patience(tries, leastPollPause, mostPollPause), func() { s.poll(group, tries+1) })
}

func (s *flights) poll(group []*flight, tries int) {
	if group = slices.DeleteFunc(group, func(f *flight) bool { return f.over }); len(group) == 0 {
		return
	}
	wanted := outcomeQuestions{}
	for _, f := range group {
		insist := s.inquests.consider(f) || tries%insistEvery == insistEvery-1
		for i := range f.legs {
			l := &f.legs[i]
			if l.outcome.Attestation == nil && (insist || s.overdue(l.chain, f.place.Slot)) {
				s.metrics.polls.Inc()
				wanted[l.chain] = append(wanted[l.chain], wire.Wanted{ID: f.id, Expiry: f.expiry})
			}
		}
	}
	wanted.send(s.Gateway)
	s.pollLater(group, tries)
}

// overdue reports whether the log shows that a chain has run a slot, and overload does not explain the wait.
func (s *flights) overdue(id wire.ChainID, slot wire.Slot) bool {
	chain := &s.admitter.chains[id]
	lag := chain.Lag()
	return (lag == 0 || s.newest.Slot-lag > slot) && !chain.window.Congested() && !s.admitter.window.Congested()
}

func (s *flights) unresolved(from wire.NodeID, standing *wire.Standing) {
	if standing.State != wire.IDExpired && standing.State != wire.IDForgotten {
		return
	}
	f := s.byID[standing.ID]
	if f == nil {
		return
	}
	l := f.legOn(from.Chain)
	if l == nil {
		return
	}
	if l.absence == nil || l.absence.committee != s.net.Executors(l.chain) {
		l.absence = s.newAbsence(f, l.chain)
	}
	if standing.State == wire.IDExpired {
		s.verifier.offerStatement(l.absence.statementPetition, from.Index, standing.Signature)
		return
	}
	l.absence.forgot.Add(from.Index)
	if !slices.ContainsFunc(f.legs, mayYetAnswer) {
		s.tell(f, Update{Stage: Refused, Refusal: errForgotten})
	}
}

func mayYetAnswer(l leg) bool {
	return l.outcome.Attestation == nil && (l.absence == nil || l.absence.forgot.Count() < l.absence.committee.Quorum)
}

// newAbsence ends the flight once one chain proves that it never saw the id: no copy committed, and none can.
func (s *flights) newAbsence(f *flight, chain wire.ChainID) *absence {
	statement := wire.AbsenceOf(s.net, chain, f.id, f.expiry)
	granted := func(quorum []wire.TreeSignature) {
		if !f.over {
			s.tell(f, Update{Stage: Expired, Absence: &wire.SignedAbsence{Statement: statement, Signatures: quorum}})
		}
	}
	return &absence{statementPetition: newStatementPetition(s.net, &statement, granted)}
}
