package pending

import (
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/query"
	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/timing"
	"harborline.example/harborline/internal/wire"
)

// inquests look for the log's proof of an abort, in place of the word of a chain that gives none. proof.Inquest has the
// rule. Clients read the same slices, and judge them again.
type inquests struct {
	suspects []*suspect // each flight at most once, so maxWatchers bounds them
	next     time.Time  // the next review, if there are any
	hurried  time.Time
}

// suspect is a bundle that is late, or of which only some chains have said that it did not commit.
type suspect struct {
	*flight
	tried   []wire.LogProof // and found not to hold
	found   wire.Place      // a copy that reading the log turned up
	lapsed  wire.Slot       // the first that was seen past the expiry
	dueAt   time.Time       // when the next proof may be tried; zero until there is one
	reading bool
	allYes  bool // so only its chains can end it
}

// suspect watches a flight from now on. A transaction has no verdicts, so the log cannot speak for it.
func (t *Table) suspect(f *flight) {
	if in := &t.inquests; !f.suspected && f.bundle() {
		f.suspected, in.suspects = true, append(in.suspects, &suspect{flight: f})
		in.next = timing.Earliest(in.next, t.cfg.Now().Add(reviewEvery))
	}
}

func (t *Table) review(now time.Time, asked *questions) {
	in, newest := &t.inquests, &t.cfg.View.Header
	if !timing.Due(in.next, now) {
		return
	}
	in.suspects = slices.DeleteFunc(in.suspects, func(f *suspect) bool { return f.over || f.allYes })
	in.next = time.Time{}
	if len(in.suspects) > 0 {
		in.next = now.Add(reviewEvery)
	}
	for _, f := range in.suspects {
		if f.lapsed == 0 && newest.Time > f.expiry {
			f.lapsed = newest.Slot
		}
		switch p, ok := f.nextProof(newest, t.cfg.Network.Params); {
		case !ok || f.reading:
		case p.Until > newest.Slot:
			t.hurry(now)
		case f.dueAt.IsZero(): // its chains have a last moment in which to give their own word
			f.dueAt = now.Add(2 * max(reviewEvery, t.cfg.View.RoundTrip))
			for _, l := range f.legs {
				if l.silent() {
					asked.add(f.flight, l.chain)
				}
			}
		case !now.Before(f.dueAt):
			f.reading = true
			t.cfg.Log.Prove(f.subject(), p, func(proven query.Proven, err error) { t.judged(f, p, proven, err) })
		}
	}
}

// hurry keeps slots from coming at the idle pace, as they would if no executor waits for the deadline.
func (t *Table) hurry(now time.Time) {
	if now.Sub(t.cfg.View.Arrived) > wire.IdleInterval/2 && now.Sub(t.inquests.hurried) > wire.IdleInterval {
		t.inquests.hurried = now
		t.cfg.Send(&wire.Hurry{}, t.cfg.Network.Sequencers().Nodes...)
	}
}

func (t *Table) judged(f *suspect, p wire.LogProof, proven query.Proven, err error) {
	f.reading, f.allYes = false, errors.Is(err, proof.ErrAllYes)
	switch {
	case f.over:
	case errors.Is(err, query.ErrLater):
		f.dueAt = t.cfg.Now().Add(logRetry)
	case err != nil:
		f.tried = append(f.tried, p)
	case proven.Copy.Slot != 0 && f.found.Slot == 0: // that copy gives the true ending, so it is tried first
		f.found = proven.Copy
	default:
		f.legOn(p.Chain).fromLog = &logWord{p, proven.Word}
		t.conclude(f.flight, t.cfg.Now())
	}
}

// nextProof returns the earliest proof that is worth a try. A chain's word that the bundle committed is doubted only
// once another chain's word, or the log's, is that it did not.
func (f *suspect) nextProof(newest *wire.BlockHeader, params wire.Params) (best wire.LogProof, ok bool) {
	denied := slices.ContainsFunc(f.legs, leg.denies)
	for _, l := range f.legs {
		if l.denies() || (l.commits() && !denied) || f.triedOn(l.chain) >= maxTried {
			continue
		}
		if p, found := f.proofFor(l.chain, newest, params); found && (!ok || p.Until < best.Until) {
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
func (f *suspect) proofFor(
	chain wire.ChainID, newest *wire.BlockHeader, params wire.Params,
) (best wire.LogProof, ok bool) {
	offer := func(p wire.LogProof) {
		// The chains vote on the first copy. A later one of the same slot would show them all as silent.
		earlier := p.Until < best.Until || (p.Until == best.Until && p.Copy.Batch < best.Copy.Batch)
		if (!ok || earlier) && !slices.Contains(f.tried, p) {
			best, ok = p, true
		}
	}
	offerCopy := func(place wire.Place) {
		if place.Slot != 0 && place.Slot <= newest.Slot {
			offer(wire.LogProof{Chain: chain, Copy: place, Until: place.Slot + params.Deadline})
		}
	}
	offerCopy(f.found)
	offerCopy(f.place)
	for _, l := range f.legs {
		if l.outcome != nil {
			offerCopy(l.outcome.Outcome.Place)
		}
	}
	// This kind is read from the present backwards, so it fails if the chain has had too many slices since the expiry.
	if !ok && f.lapsed != 0 {
		offer(wire.LogProof{Chain: chain, Until: f.lapsed})
		offer(wire.LogProof{Chain: chain, Until: f.lapsed + params.Deadline})
	}
	return best, ok
}
