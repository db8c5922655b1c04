package gateway

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// flight is an id on its way from its arrival to its last update.
type flight struct {
	id      wire.ID
	expiry  wire.Time
	arrived time.Time
	size    int              // of its entries together
	body    *wire.Submission // nil once it needs no batch
	legs    []leg

	stage     Stage // the last one told
	place     wire.Place
	timing    Timing
	watchers  []*watcher
	over      bool // it has had its last update, or nobody is left to tell
	running   bool // it counts in its chain's window
	suspected bool // it is, or has been, the subject of an inquest

	// Nearly every flight has one watcher, which then needs no memory of its own.
	submitter watcher
	room      [1]*watcher
}

type leg struct {
	chain       wire.ChainID
	size        int
	claim       admission.Claim
	signer      signerPrint
	ran         bool
	provisional ProvisionalLeg
	outcome     ChainOutcome // its Attestation is nil until it is known
	absence     *absence
}

type watcher struct {
	flight *flight // changes if a resend joins an earlier flight
	tell   func(Update)
}

func newFlight(id wire.ID, s *wire.Submission, arrived time.Time, senders *admission.Senders) *flight {
	f := &flight{id: id, expiry: s.Header.Expiry, arrived: arrived, body: s, legs: make([]leg, len(s.Legs))}
	// Upper bounds of the encodings, without the parts whose size varies.
	const fixed, perLeg, perMessage = 178, 36, 8
	shared := fixed + perLeg*len(s.Legs)
	for _, m := range s.Header.Messages {
		shared += perMessage + len(m.Data)
	}
	for i := range s.Legs {
		l, chain := &s.Legs[i], s.Header.Legs[i].Chain
		size := shared + len(l.Method) + len(l.Args) + len(l.Memo)
		f.legs[i] = leg{
			chain: chain, size: size, claim: senders.Claim(&l.Signer, chain, size), signer: printOf(&l.Signer),
		}
		f.size += size
	}
	return f
}

func (f *flight) legOn(chain wire.ChainID) *leg {
	for i := range f.legs {
		if f.legs[i].chain == chain {
			return &f.legs[i]
		}
	}
	return nil
}

// provisionalLegs returns nil unless every leg has run, or one has said no.
func (f *flight) provisionalLegs() []ProvisionalLeg {
	ran, no := 0, false
	for i := range f.legs {
		if l := &f.legs[i]; l.ran {
			ran, no = ran+1, no || l.provisional.Reason.Cause != wire.Committed
		}
	}
	if ran < len(f.legs) && !no {
		return nil
	}
	legs := make([]ProvisionalLeg, 0, ran)
	for i := range f.legs {
		if f.legs[i].ran {
			legs = append(legs, f.legs[i].provisional)
		}
	}
	return legs
}

// flights follows submissions, and tells their watchers.
type flights struct {
	*Gateway
	byID     map[wire.ID]*flight
	watching int
	toFinal  delay     // from saved
	late     []*flight // past their expiry, and not asked about yet
	askLate  alarm
}

func newFlights(g *Gateway) *flights {
	s := &flights{Gateway: g, byID: map[wire.ID]*flight{}}
	s.askLate = alarm{env: g.cfg.Env, event: func() {
		s.poll(s.late, 0)
		s.late = nil
	}}
	return s
}

// Submit has a submission's signatures checked, sends it on its way, and tells watch of each stage until the last.
// One that Check refused gets that refusal. Each Checked may be submitted once.
func (g *Gateway) Submit(c *Checked, watch func(Update)) Cancel {
	s, f, no := g.flights, c.flight, c.Refusal
	if no == nil && s.watching >= maxWatchers {
		no = errOverloaded
		g.metrics.refused(no)
	}
	if no != nil {
		watch(Update{ID: c.ID, Stage: Refused, Refusal: no})
		return nothingToCancel
	}
	f.timing.Accepted = g.cfg.Now().Sub(f.arrived)
	w := &f.submitter
	*w = watcher{f, watch}
	f.watchers, s.watching = append(f.room[:0], w), s.watching+1
	g.batcher.lanes[f.class()].enqueue(f)
	return func() { s.cancel(w) }
}

// accept takes a submission after the check of its signatures, which may have refused it.
func (s *flights) accept(f *flight, no *refusal.Error) {
	first, expired := s.byID[f.id], f.expiry < s.newest.Time
	switch {
	case no != nil:
	case first != nil:
		s.join(first, f)
		return
	case len(s.byID) >= maxFlights:
		no = errOverloaded
	case !expired:
		no = s.admitter.admit(f)
	}
	if no != nil {
		s.metrics.refused(no)
		for _, w := range f.watchers {
			w.tell(Update{ID: f.id, Stage: Refused, Refusal: no})
		}
		s.watching, f.watchers, f.body = s.watching-len(f.watchers), nil, nil
		return
	}
	s.byID[f.id] = f
	for i := range f.legs {
		s.gate.senders.Hold(f.legs[i].claim)
	}
	if expired {
		f.body = nil
		s.askAbout(f)
		s.dropIfUnwatched(f)
		return
	}
	s.admitter.count(f, 1)
	s.batcher.add(f)
}

// join moves the watcher of a resend to the flight that its id has already.
func (s *flights) join(f, resend *flight) {
	for _, w := range resend.watchers {
		w.flight, f.watchers = f, append(f.watchers, w)
		if f.stage >= Saved {
			w.tell(Update{ID: f.id, Stage: Saved, Place: f.place, Timing: f.timing})
		}
		if f.stage == Provisional {
			w.tell(Update{ID: f.id, Stage: Provisional, Place: f.place, Timing: f.timing, Legs: f.provisionalLegs()})
		}
	}
	resend.body = nil
}

func (s *flights) cancel(w *watcher) {
	f := w.flight
	if at := slices.Index(f.watchers, w); at >= 0 {
		f.watchers, s.watching = slices.Delete(f.watchers, at, at+1), s.watching-1
		s.dropIfUnwatched(f)
	}
}

// dropIfUnwatched keeps a flight that is in a batch or on its way to one, so that a resend joins it and does not become
// a copy.
func (s *flights) dropIfUnwatched(f *flight) {
	if len(f.watchers) == 0 && f.body == nil {
		s.end(f)
	}
}

func (s *flights) end(f *flight) {
	if f.over {
		return
	}
	delete(s.byID, f.id)
	if f.running {
		s.admitter.chains[f.legs[0].chain].running--
	}
	s.watching -= len(f.watchers)
	f.over, f.watchers = true, nil
	for i := range f.legs {
		s.gate.senders.Release(f.legs[i].claim)
		f.legs[i] = leg{chain: f.legs[i].chain, size: f.legs[i].size} // a poll may keep f a little longer
	}
}

func (s *flights) tell(f *flight, u Update) {
	f.stage = u.Stage
	u.ID, u.Place, u.Timing = f.id, f.place, f.timing
	for _, w := range f.watchers {
		w.tell(u)
	}
	if u.Stage.Last() {
		s.end(f)
	}
}

func (s *flights) saved(f *flight, place wire.Place, now time.Time) {
	if f.over || f.stage >= Saved {
		return
	}
	f.place, f.timing.Saved = place, now.Sub(f.arrived)
	if f.running = len(f.legs) == 1; f.running {
		s.admitter.chains[f.legs[0].chain].running++
	}
	s.tell(f, Update{Stage: Saved})
	s.tellProvisional(f, now)
}

func (s *flights) provisional(chain wire.ChainID, results []wire.Provisional) {
	now := s.cfg.Now()
	for i := range results {
		r := &results[i]
		f := s.byID[r.ID]
		if f == nil {
			continue
		}
		if l := f.legOn(chain); l != nil && !l.ran {
			l.ran, l.provisional = true, ProvisionalLeg{Chain: chain, Reason: r.Reason, Result: r.Result}
			s.tellProvisional(f, now)
		}
	}
}

func (s *flights) tellProvisional(f *flight, now time.Time) {
	if f.stage != Saved {
		return
	}
	if legs := f.provisionalLegs(); legs != nil {
		f.timing.Provisional = now.Sub(f.arrived)
		s.tell(f, Update{Stage: Provisional, Legs: legs})
	}
}

// resolved takes one chain's outcome. An abort on any chain is the bundle's, since a commit needs them all.
func (s *flights) resolved(f *flight, o ChainOutcome, now time.Time) {
	l := f.legOn(o.Attestation.Statement.Chain)
	if l == nil {
		return
	}
	l.outcome = o
	s.saved(f, o.Outcome.Place, now) // the executors may be ahead of our own sequencer
	committed := o.Outcome.Reason.Cause == wire.Committed
	if committed && slices.ContainsFunc(f.legs, func(l leg) bool { return l.outcome.Attestation == nil }) {
		return
	}
	outcomes := append(make([]ChainOutcome, 0, len(f.legs)), o)
	if committed {
		outcomes = outcomes[:len(f.legs)]
		for i := range f.legs {
			outcomes[i] = f.legs[i].outcome
		}
	}
	f.place, f.timing.Final = o.Outcome.Place, now.Sub(f.arrived)
	if committed {
		s.toFinal.observe(f.timing.Final - f.timing.Saved)
	}
	if f.running {
		s.admitter.chains[l.chain].window.Passed(now, 1, f.timing.Final-f.timing.Saved)
	}
	s.metrics.finished.Inc()
	s.pulse.resolved(f, &o, now)
	s.tell(f, Update{Stage: Final, Outcomes: outcomes})
}
