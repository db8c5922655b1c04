package gateway

import (
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/quorum"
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

var errForgotten = refusal.New(refusal.OutcomeUnknown,
	"it has expired, and the executors of one of its chains lack the history that says whether it ran").After(time.Second)

// absence is what a chain's executors have said of an id that is past its expiry.
type absence struct {
	*quorum.StatementCollector
	forgot wire.MemberSet
	signed *wire.SignedAbsence // once a quorum has signed
}

// outcomeQuestions gathers ids, to ask each chain's executors once.
type outcomeQuestions map[wire.ChainID][]wire.Wanted

// add asks about a flight on those of its chains that have not answered, and that are due.
func (q outcomeQuestions) add(f *flight, due func(wire.ChainID) bool) (asked int) {
	for i := range f.legs {
		if l := &f.legs[i]; l.silent() && due(l.chain) {
			q[l.chain] = append(q[l.chain], wire.Wanted{ID: f.id, Expiry: f.expiry})
			asked++
		}
	}
	return asked
}

func (q outcomeQuestions) send(g *Gateway) {
	for _, chain := range slices.Sorted(maps.Keys(q)) {
		g.cfg.Send(&wire.AskOutcomes{IDs: q[chain]}, g.net.Executors(chain).Nodes...)
	}
}

// askAbout follows a submission that goes in no batch. An earlier copy of it may have been ordered.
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
		s.inquests.consider(f)
		insist := tries%insistEvery == insistEvery-1 || (f.passive && tries == 0)
		asked := wanted.add(f, func(chain wire.ChainID) bool { return insist || s.overdue(chain, f.place.Slot) })
		s.metrics.polls.Add(float64(asked))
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
	if l == nil || s.newest.Time <= f.expiry { // until then only a liar says either
		return
	}
	if l.absence == nil || l.absence.Committee() != s.net.Executors(l.chain) {
		l.absence = s.newAbsence(f, l.chain)
	}
	if standing.State == wire.IDExpired {
		l.absence.StatementCollector.Offer(from.Index, standing.Signature)
		return
	}
	l.absence.forgot.Add(from.Index)
	if l.silent() && !slices.ContainsFunc(f.legs, mayYetAnswer) {
		s.tell(f, Update{Stage: Refused, Refusal: errForgotten})
	}
}

func mayYetAnswer(l leg) bool {
	return l.silent() && (l.absence == nil || l.absence.forgot.Count() < l.absence.Committee().Quorum)
}

// newAbsence gathers a chain's word that it never saw the id.
func (s *flights) newAbsence(f *flight, chain wire.ChainID) *absence {
	statement, a := wire.AbsenceOf(s.net, chain, f.id, f.expiry), new(absence)
	a.StatementCollector = s.verifier.CollectStatement(s.net, &statement, func(quorum []wire.TreeSignature) {
		if a.signed = (&wire.SignedAbsence{Statement: statement, Signatures: quorum}); !f.over {
			s.conclude(f, s.cfg.Now())
		}
	})
	return a
}
