package gateway

import (
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/query"
	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/wire"
)

const (
	// reviewEvery is how often late bundles are looked at.
	reviewEvery = 50 * time.Millisecond
	// maxTried bounds the proofs that are tried for one leg, since a lying chain can name any number of places.
	maxTried = wire.MaxLegs + 4
)

// suspect is a bundle that is late, or of which only some chains have said that it did not commit.
type suspect struct {
	*flight
	tried   []wire.LogProof // and found not to hold
	lapsed  wire.Slot       // the first that was seen past the expiry
	dueAt   time.Time       // when the next proof may be tried; zero until there is one
	reading bool
	found   wire.Place // of a copy that only the log told of
	allYes  bool       // so only its chains can end it
}

// inquests find the log's proof of an abort, in place of the word of a chain that gives none. proof.Inquest has the
// rule. Clients read the same slices, and judge them again.
type inquests struct {
	*Gateway
	suspects []*suspect // each flight at most once, so maxFlights bounds them
	next     alarm
	hurried  time.Time
}

func newInquests(g *Gateway) *inquests {
	s := &inquests{Gateway: g}
	s.next = alarm{env: g.cfg.Env, event: s.review}
	return s
}

// consider watches a flight from now on. A transaction has no verdicts, so the log cannot speak for it.
func (s *inquests) consider(f *flight) {
	if !f.suspected && len(f.legs) > 1 {
		f.suspected, s.suspects = true, append(s.suspects, &suspect{flight: f})
		s.next.set(reviewEvery)
	}
}

func (s *inquests) review() {
	s.suspects = slices.DeleteFunc(s.suspects, func(f *suspect) bool { return f.over || f.allYes })
	now, wanted := s.cfg.Now(), outcomeQuestions{}
	for _, f := range s.suspects {
		if f.lapsed == 0 && s.newest.Time > f.expiry {
			f.lapsed = s.newest.Slot
		}
		switch p, ok := s.nextProof(f); {
		case !ok || f.reading:
		case p.Until > s.newest.Slot:
			s.hurry(now)
		case f.dueAt.IsZero(): // its chains have a last moment in which to give their own word
			f.dueAt = now.Add(max(2*reviewEvery, 2*s.view.RoundTrip))
			wanted.add(f.flight, func(wire.ChainID) bool { return true })
		case !now.Before(f.dueAt):
			s.try(f, p)
		}
	}
	wanted.send(s.Gateway)
	if len(s.suspects) > 0 {
		s.next.set(reviewEvery)
	}
}

// hurry keeps slots from coming at the idle pace, as they would if no executor waits for the deadline.
func (s *inquests) hurry(now time.Time) {
	if now.Sub(s.batcher.slotAt) > wire.IdleInterval/2 && now.Sub(s.hurried) > wire.IdleInterval {
		s.hurried = now
		s.cfg.Send(&wire.Hurry{}, s.net.Sequencers().Nodes...)
	}
}

// nextProof returns the earliest proof that is worth a try. A chain's word that the bundle committed is doubted only
// once another chain's word, or the log's, is that it did not.
func (s *inquests) nextProof(f *suspect) (best wire.LogProof, ok bool) {
	denied := slices.ContainsFunc(f.legs, leg.denies)
	for i := range f.legs {
		l := &f.legs[i]
		if l.denies() || (l.commits() && !denied) || f.triedOn(l.chain) >= maxTried {
			continue
		}
		if p, found := s.proofFor(f, l.chain); found && (!ok || p.Until < best.Until) {
			best, ok = p, true
		}
	}
	return best, ok
}

func (f *suspect) triedOn(chain wire.ChainID) (count int) {
	for _, p := range f.tried {
		if p.Chain == chain {
			count++
		}
	}
	return count
}

// proofFor prefers a copy, at the earliest place that we or any chain know of, since that also shows the reason.
func (s *inquests) proofFor(f *suspect, chain wire.ChainID) (best wire.LogProof, ok bool) {
	deadline := s.net.Params.Deadline
	offer := func(p wire.LogProof) {
		// The chains vote on the first copy. A later one of the same slot would show them all as silent.
		earlier := p.Until < best.Until || (p.Until == best.Until && p.Copy.Batch < best.Copy.Batch)
		if (!ok || earlier) && !slices.Contains(f.tried, p) {
			best, ok = p, true
		}
	}
	offerCopy := func(place wire.Place) {
		if place.Slot != 0 && place.Slot <= s.newest.Slot {
			offer(wire.LogProof{Chain: chain, Copy: place, Until: place.Slot + deadline})
		}
	}
	offerCopy(f.found)
	offerCopy(f.place)
	for i := range f.legs {
		offerCopy(f.legs[i].outcome.Outcome.Place)
	}
	// This kind is read from the present backwards, so it is only for what has expired lately.
	if !ok && f.lapsed != 0 && s.newest.Time < f.expiry.Add(s.net.Params.Lifetime()) {
		offer(wire.LogProof{Chain: chain, Until: f.lapsed})
		offer(wire.LogProof{Chain: chain, Until: f.lapsed + deadline})
	}
	return best, ok
}

func (s *inquests) try(f *suspect, p wire.LogProof) {
	f.reading = true
	s.Prove(f.subject(), p, func(proven query.Proven, err error) {
		f.reading, f.allYes = false, errors.Is(err, proof.ErrAllYes)
		switch {
		case errors.Is(err, query.ErrLater):
			f.dueAt = s.cfg.Now().Add(longestDelay)
		case err != nil:
			f.tried = append(f.tried, p)
		case proven.Copy.Slot != 0 && f.found.Slot == 0:
			f.found = proven.Copy
		case !f.over:
			f.legOn(p.Chain).fromLog = &logWord{p, proven.Word}
			s.flights.conclude(f.flight, s.cfg.Now())
		}
	})
}
