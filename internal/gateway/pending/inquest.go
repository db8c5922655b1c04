package pending

import (
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/gateway/query"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

// inquests look for the log's proof of an ending, in place of the word of a chain that gives none. proof.Inquest has the
// rules. Clients read the same slices, and judge them again.
type inquests struct {
	suspects []*suspect // each flight at most once, so maxWatchers bounds them
	next     time.Time  // the next review, if there are any
	hurried  time.Time
}

// suspect is a bundle that is late, or of which only some chains have said that it did not commit.
type suspect struct {
	*flight
	named   []namedPlace    // for each leg
	ahead   []bool          // for each leg: its chain's past has been read before the deadline
	unread  []wire.Place    // where the log could not be read; a named one waits for all else that can be tried
	tried   []wire.LogProof // and found not to show an abort
	doubted []wire.LogProof // of commits that a chain has signed, and that the log does not show
	commit  *logCommit      // once the log has proven it
	lapsed  wire.Slot       // the first that was seen past the expiry
	dueAt   time.Time       // when the next proof may be tried; zero until there is one
	reading bool
	allYes  bool // so it has not aborted
}

// namedPlace is the first place that a chain's executors have signed for a bundle. An honest chain gives an id one place, so
// later ones are not tried. That bounds the work that a lying chain can cause, and takes no try from anybody else.
type namedPlace struct {
	place   wire.Place
	signers *wire.Committee
}

// logCommit is where and when the log shows that a bundle committed.
type logCommit struct {
	place wire.Place
	slot  wire.Slot
}

// suspect watches a flight from now on. A transaction has no verdicts, so the log cannot speak for it.
func (t *Table) suspect(f *flight) {
	if in := &t.inquests; !f.suspected && f.bundle() {
		s := &suspect{flight: f, named: make([]namedPlace, len(f.legs)), ahead: make([]bool, len(f.legs))}
		f.suspected, in.suspects = true, append(in.suspects, s)
		in.next = timing.Earliest(in.next, t.cfg.Now().Add(reviewEvery))
	}
}

func (t *Table) review(now time.Time, asked *questions) {
	in, newest := &t.inquests, &t.cfg.View.Header
	if !timing.Due(in.next, now) {
		return
	}
	in.suspects = slices.DeleteFunc(in.suspects, func(f *suspect) bool { return f.over })
	in.next = time.Time{}
	if len(in.suspects) > 0 {
		in.next = now.Add(reviewEvery)
	}
	for _, f := range in.suspects {
		if f.lapsed == 0 && newest.Time > f.expiry {
			f.lapsed = newest.Slot
		}
		f.notePlaces()
		c, ok := f.nextCase(newest, t.cfg.Network)
		if len(f.unread) > 0 && (!ok || c.Proof.Until > newest.Slot) {
			f.unread = nil
			c, ok = f.nextCase(newest, t.cfg.Network)
		}
		switch {
		case f.commit != nil:
			if !now.Before(f.dueAt) {
				t.commitByLog(f.flight, *f.commit, now)
			}
		case !ok:
		case f.reading || c.Proof.Until > newest.Slot: // the next proof's deadline must not wait for a slow read
			t.hurry(now)
			t.readAhead(f)
		case f.dueAt.IsZero(): // its chains have a last moment in which to give their own word
			f.dueAt = now.Add(2 * max(reviewEvery, t.cfg.View.RoundTrip))
			for _, l := range f.legs {
				if l.silent() {
					asked.add(f.flight, l.chain)
				}
			}
		case !c.Commit && f.legOn(c.Proof.Chain).silent() && !t.cfg.View.Chains[c.Proof.Chain].Stuck && now.Before(f.dueAt.Add(liveWait)):
		case !now.Before(f.dueAt):
			f.reading = true
			c.Subject, c.Wanted = f.subject(), func() bool { return !f.over }
			t.cfg.Log.Prove(c, func(proven query.Proven, err error) { t.judged(f, &c, proven, err) })
		}
	}
}

// readAhead has the log read for each chain that stands still, once half the wait for a copy's deadline is over. A proof
// takes many answers in a row, and all but the last can be had before then.
func (t *Table) readAhead(f *suspect) {
	v := t.cfg.View
	for i, l := range f.legs {
		if f.ahead[i] || !l.silent() || !v.Chains[l.chain].Stuck {
			continue
		}
		p, ok := f.proofFor(l.chain, &v.Header, t.cfg.Network)
		if now := v.Header.Slot; ok && p.Copy.Slot != 0 && p.Until > now && p.Until-now <= now-p.Copy.Slot {
			f.ahead[i] = true
			c := query.Case{Subject: f.subject(), Proof: p, Wanted: func() bool { return !f.over }}
			t.cfg.Log.Prove(c, func(query.Proven, error) {})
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

func (t *Table) judged(f *suspect, c *query.Case, proven query.Proven, err error) {
	p := c.Proof
	f.reading, f.allYes = false, f.allYes || errors.Is(err, proof.ErrAllYes)
	switch {
	case f.over:
	case errors.Is(err, query.ErrLater):
		f.dueAt = t.cfg.Now().Add(logRetry)
		if !slices.Contains(f.unread, p.Copy) {
			f.unread = append(f.unread, p.Copy)
		}
	case c.Commit && err != nil:
		f.doubted = append(f.doubted, p)
	case c.Commit:
		f.commit, f.dueAt = &logCommit{p.Copy, proven.Slot}, t.cfg.Now().Add(resultWait)
	case err != nil:
		f.tried = append(f.tried, p)
	default:
		f.legOn(p.Chain).fromLog = &logWord{proven.Proof, proven.Word}
		t.heard(f.flight)
	}
}

func (f *suspect) notePlaces() {
	for i := range f.legs {
		if l := &f.legs[i]; l.outcome != nil && f.named[i].signers != l.signers {
			f.named[i] = namedPlace{l.outcome.Outcome.Place, l.signers}
		}
	}
}

// nextCase returns the earliest proof that is worth a try, so that no chain can put an ending off by naming a later
// place. Of two that end together, that of a commit comes first.
func (f *suspect) nextCase(newest *wire.BlockHeader, n *wire.Network) (c query.Case, ok bool) {
	if !f.allYes {
		c.Proof, ok = f.nextProof(newest, n)
	}
	for i, l := range f.legs {
		place := f.named[i].place
		if !l.commits() || slices.Contains(f.unread, place) {
			continue
		}
		p := wire.LogProof{Chain: l.chain, Copy: place, Until: place.Slot + n.Params.Deadline}
		if place.Slot > n.Registered(l.chain) && place.Slot <= newest.Slot && !slices.Contains(f.doubted, p) &&
			(!ok || p.Until <= c.Proof.Until) {
			c, ok = query.Case{Proof: p, Commit: true}, true
		}
	}
	return c, ok
}

// nextProof returns the earliest proof of an abort that is worth a try. A chain's word that the bundle committed is doubted only
// once another chain's word, or the log's, is that it did not.
func (f *suspect) nextProof(newest *wire.BlockHeader, n *wire.Network) (best wire.LogProof, ok bool) {
	denied := slices.ContainsFunc(f.legs, leg.denies)
	for _, l := range f.legs {
		if l.denies() || (l.commits() && !denied) {
			continue
		}
		if p, found := f.proofFor(l.chain, newest, n); found && (!ok || p.Until < best.Until) {
			best, ok = p, true
		}
	}
	return best, ok
}

// proofFor prefers a copy, at the earliest place that we or any chain know of, since that also shows the reason. The expiry
// does not wait for a place that only a chain names. If the copy is there, no proof of the expiry holds before the copy's does.
func (f *suspect) proofFor(chain wire.ChainID, newest *wire.BlockHeader, n *wire.Network) (best wire.LogProof, ok bool) {
	params := n.Params
	offer := func(p wire.LogProof) {
		// The chains vote on the first copy. A later one of the same slot would show them all as silent.
		earlier := p.Until < best.Until || (p.Until == best.Until && p.Copy.Slot != 0 && p.Copy.Batch < best.Copy.Batch)
		if (!ok || earlier) && !slices.Contains(f.tried, p) {
			best, ok = p, true
		}
	}
	offerCopy := func(place wire.Place) {
		if place.Slot > n.Registered(chain) && place.Slot <= newest.Slot {
			offer(wire.LogProof{Chain: chain, Copy: place, Until: place.Slot + params.Deadline})
		}
	}
	offerCopy(f.place)
	ordered := ok
	for _, named := range f.named {
		if !slices.Contains(f.unread, named.place) {
			offerCopy(named.place)
		}
	}
	if !ordered && f.lapsed != 0 {
		offer(wire.LogProof{Chain: chain, Until: f.lapsed})
		offer(wire.LogProof{Chain: chain, Until: f.lapsed + params.Deadline})
	}
	return best, ok
}
