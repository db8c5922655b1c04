package gateway

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/gateway/recent"
	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// flight is an id on its way from its arrival to its last update.
type flight struct {
	id                wire.ID
	validFrom, expiry wire.Time
	decider           wire.ChainID
	arrived           time.Time
	size              int              // of its entries together
	body              *wire.Submission // nil once it needs no batch
	legs              []leg
	// passive is set if it is never to be batched. It then has only a header's facts, and is charged to no sender.
	passive bool
	shed    *refusal.Error // what it gets unless it turns out to have been saved before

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
	signer      recent.Print
	ran         bool
	provisional ProvisionalLeg
	outcome     ChainOutcome    // its Attestation is nil until it is known
	signers     *wire.Committee // of the outcome
	absence     *absence
	fromLog     *logWord
}

type watcher struct {
	flight *flight // changes if a resend joins an earlier flight
	tell   func(Update)
}

func newPassiveFlight(n *wire.Network, id wire.ID, h *wire.Header, arrived time.Time) *flight {
	f := &flight{
		id: id, validFrom: h.ValidFrom(n.Params), expiry: h.Expiry, decider: h.Decider, arrived: arrived,
		legs: make([]leg, len(h.Legs)), passive: true,
	}
	for i := range f.legs {
		f.legs[i].chain = h.Legs[i].Chain
	}
	return f
}

func newFlight(n *wire.Network, id wire.ID, s *wire.Submission, arrived time.Time, senders *admission.Senders) *flight {
	f := newPassiveFlight(n, id, &s.Header, arrived)
	f.body, f.passive = s, false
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
			chain: chain, size: size, claim: senders.Claim(&l.Signer, chain, size), signer: recent.PrintOf(&l.Signer),
		}
		f.size += size
	}
	return f
}

func (f *flight) subject() proof.Subject {
	s := proof.Subject{ID: f.id, Decider: f.decider, From: f.validFrom, Expiry: f.expiry}
	for i := range f.legs {
		s.Chains = append(s.Chains, f.legs[i].chain)
	}
	return s
}

// merelyAsked reports whether nothing shows that the id has been ordered, or is on its way to be.
func (f *flight) merelyAsked() bool { return f.passive && f.stage < Saved }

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
	switch {
	case f.shed != nil:
		g.recalls.start(f)
	case f.passive:
		s.adopt(f, wire.Place{})
	default:
		g.batcher.lanes[f.class()].enqueue(f)
	}
	return func() { s.cancel(w) }
}

// endingLife is how long Ending waits.
const endingLife = 10 * time.Second

var errNoExecutors = refusal.New(refusal.Unavailable, "too few of the chain's executors answer").After(2 * retrySoon)

// Ending waits for the last update of the submission with this header, and does not send it. Unlike Lookup, it gives
// the word of all its chains.
func (g *Gateway) Ending(h *wire.Header, done func(*Update, *refusal.Error)) Cancel {
	if err := h.Check(g.net); err != nil {
		done(nil, refusal.OfSubmission(err))
		return nothingToCancel
	}
	c, cancel := &Checked{ID: h.ID()}, Cancel(nil)
	if c.flight = newPassiveFlight(g.net, c.ID, h, g.cfg.Now()); g.follower == nil {
		c.Refusal = errStarting
	}
	deadline := g.cfg.After(endingLife, func() {
		silent := max(slices.IndexFunc(c.flight.submitter.flight.legs, leg.silent), 0)
		cancel()
		done(nil, errNoExecutors.On(g.net.Chain(h.Legs[silent].Chain).Name))
	})
	cancel = g.Submit(c, func(u Update) {
		if u.Stage.Last() {
			deadline.Cancel()
			done(&u, u.Refusal)
		}
	})
	return func() {
		deadline.Cancel()
		cancel()
	}
}

// adopt follows a passive flight, which is saved at a place unless that is zero.
func (s *flights) adopt(f *flight, place wire.Place) {
	switch first := s.byID[f.id]; {
	case f.over:
		return
	case first != nil:
		s.join(first, f)
		f = first
	case len(s.byID) >= maxFlights:
		s.refuse(f, errOverloaded)
		return
	default:
		s.byID[f.id] = f
		s.askAbout(f)
	}
	if place.Slot != 0 {
		s.saved(f, place, s.cfg.Now())
	}
}

// refuse ends a flight that has not been taken.
func (s *flights) refuse(f *flight, no *refusal.Error) {
	s.metrics.refused(no)
	for _, w := range f.watchers {
		w.tell(Update{ID: f.id, Stage: Refused, Refusal: no})
	}
	s.watching, f.watchers, f.body = s.watching-len(f.watchers), nil, nil
}

// accept takes a submission after the check of its signatures, which may have refused it.
func (s *flights) accept(f *flight, no *refusal.Error) {
	first, expired := s.byID[f.id], f.expiry < s.newest.Time
	switch {
	case no != nil:
	case first != nil && !first.merelyAsked():
		s.join(first, f)
		return
	case len(s.byID) >= maxFlights:
		no = errOverloaded
	case !expired:
		no = s.admitter.admit(f)
	}
	if no != nil {
		s.refuse(f, no)
		return
	}
	if first != nil {
		s.join(f, first)
		s.end(first)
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
	resend.body, resend.watchers = nil, nil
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
	if s.byID[f.id] == f { // a shed one may not have come so far
		delete(s.byID, f.id)
	}
	if f.running {
		s.admitter.chains[f.legs[0].chain].running--
	}
	s.watching -= len(f.watchers)
	f.over, f.watchers = true, nil
	for i := range f.legs {
		if !f.passive {
			s.gate.senders.Release(f.legs[i].claim)
		}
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
