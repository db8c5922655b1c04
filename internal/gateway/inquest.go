package gateway

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

var errAborted = refusal.New(refusal.AbortInferred,
	"the log shows that the bundle did not commit and no longer can, but none of its chains is up to sign that")

// inquests end the bundles that are past their deadline, and of whose chains none answers.
//
// A saved entry uses its id up, so every copy is resolved by that entry's deadline. An earlier copy may have committed
// at any time in the id's period of validity, but only with a yes from each chain, and any one chain's slices show
// them all. An inquest reads those slices from the deadline back to the start of the period.
//
// That can be tens of thousands. So there is one inquest at a time, which asks for one slice at a time, and serves
// all the bundles that wait with a leg on its chain.
type inquests struct {
	*Gateway
	waiting []*flight // each flight at most once, so maxFlights bounds them
	pause   alarm

	// The open inquest, if there are suspects.
	chain    wire.ChainID
	suspects []*flight
	yeses    map[wire.ID][]wire.ChainID
	since    wire.Time
	unask    Cancel
}

func newInquests(g *Gateway) *inquests {
	s := &inquests{Gateway: g, unask: nothingToCancel}
	s.pause = alarm{env: g.cfg.Env, event: s.open}
	return s
}

func (s *inquests) deadline(f *flight) wire.Slot { return f.place.Slot + s.net.Params.Deadline }

// consider takes a flight that is being polled, and reports whether it has only now become a suspect. Its chains
// then have a last moment in which to give their signed word.
func (s *inquests) consider(f *flight) bool {
	if f.suspected || len(f.legs) == 1 || f.stage < Saved || s.newest.Slot < s.deadline(f) {
		return false
	}
	f.suspected = true
	s.cfg.After(mostAskPause, func() {
		s.waiting = append(s.waiting, f)
		s.pause.set(gatherFor)
	})
	return true
}

// settled reports whether a flight needs no inquest. One outcome that has not ended it is a commit.
func settled(f *flight) bool {
	return f.over || slices.ContainsFunc(f.legs, func(l leg) bool { return l.outcome.Attestation != nil })
}

// open begins the next inquest, unless someone still waits for the last.
func (s *inquests) open() {
	if s.suspects = slices.DeleteFunc(s.suspects, settled); len(s.suspects) > 0 {
		s.pause.set(mostAskPause)
		return
	}
	s.unask()
	if s.waiting = slices.DeleteFunc(s.waiting, settled); len(s.waiting) == 0 {
		s.waiting, s.suspects, s.yeses = nil, nil, nil
		return
	}
	s.chain = slices.MinFunc(s.waiting[0].legs, func(a, b leg) int { // the quietest has the fewest slices
		return cmp.Compare(s.lookups.lastWork[a.chain], s.lookups.lastWork[b.chain])
	}).chain
	s.yeses, s.since = map[wire.ID][]wire.ChainID{}, s.waiting[0].expiry
	var last wire.Slot
	s.waiting = slices.DeleteFunc(s.waiting, func(f *flight) bool {
		if f.legOn(s.chain) == nil {
			return false
		}
		s.suspects, s.yeses[f.id] = append(s.suspects, f), nil
		s.since, last = min(s.since, wire.AbsenceOf(s.net, s.chain, f.id, f.expiry).From), max(last, s.deadline(f))
		return true
	})
	s.unask = s.Slice(s.chain, last, s.read)
	s.pause.set(mostAskPause)
}

func (s *inquests) read(p *wire.ProvenSlice, _ *refusal.Error) {
	s.metrics.inquestSlices.Inc()
	for _, report := range p.Slice.Reports {
		for _, v := range report.Verdicts {
			if yeses, wanted := s.yeses[v.ID]; wanted && v.Reason.Cause == wire.Committed &&
				!slices.Contains(yeses, report.Chain) {
				s.yeses[v.ID] = append(yeses, report.Chain)
			}
		}
	}
	if p.Slice.Prev != 0 && p.Header.Time >= s.since {
		s.unask = s.Slice(s.chain, p.Slice.Prev, s.read)
		return
	}
	for _, f := range s.suspects {
		// With every yes in the log it has most likely committed, and only its chains can give the results.
		if !settled(f) &&
			slices.ContainsFunc(f.legs, func(l leg) bool { return !slices.Contains(s.yeses[f.id], l.chain) }) {
			s.metrics.refused(errAborted)
			s.flights.tell(f, Update{Stage: Refused, Refusal: errAborted})
		}
	}
	s.suspects = nil
	s.pause.ring()
}
