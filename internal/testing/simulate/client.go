package simulate

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
)

// maxRefusals is how often a client is refused before it gives up a submission that no gateway may have taken.
const maxRefusals = 3

// call is a client's effort to see a submission through, on as many gateways as that takes.
type call struct {
	record.Attempt
	outcomes        []gateway.ChainOutcome // if Final, those that honest chains signed
	byLog           bool                   // it committed, and the log spoke for the other honest chains
	tries, refusals int
	over            bool
	shed            bool // its last try was refused because the lying chain lags
	awaitsLiar      bool // by an honest chain's answer during that try, which can come before the refusal or after it
	// excused is the last time when no answer could exist: it had not expired, and one of its chains had no copy to show.
	excused time.Duration
}

func (c *call) committed() bool { return c.byLog || (len(c.outcomes) > 0 && committed(c.outcomes[0])) }

func committed(o gateway.ChainOutcome) bool { return o.Outcome.Reason.Cause == wire.Committed }

// onGateway runs an event on an honest gateway. It is lost if that one is down, or in an earlier era.
func (r *run) onGateway(event func(m *machine, g *gateway.Gateway)) {
	m := pick(r, r.gateways...)
	if !r.inEarlierEra(m) {
		m.Do(func() { event(m, m.Core.(*gateway.Gateway)) })
	}
}

func (r *run) call(s *submission) *call { return r.callLater(s, 0) }

func (r *run) callLater(s *submission, delay time.Duration) *call {
	c := &call{Attempt: record.Attempt{Sent: r.Elapsed() + delay, Saved: record.Never, Provisional: record.Never}}
	s.calls = append(s.calls, c)
	r.After(delay, func() { r.try(s, c) })
	return c
}

// try sends the submission, and again after a while unless the call has ended.
func (r *run) try(s *submission, c *call) {
	if c.over {
		return
	}
	c.tries, c.shed, c.awaitsLiar = c.tries+1, false, false
	hangUp, wait := r.Chance(0.5), 200*ms+r.Upto(time.Second)
	r.onGateway(func(m *machine, g *gateway.Gateway) {
		var stage gateway.Stage
		verifies := (int(s.id[0])+c.tries)%2 == 0
		hear := func(u gateway.Update) {
			inTurn := u.ID == s.id && u.Stage > stage && !stage.Last()
			if u.Stage == gateway.Refused {
				inTurn = stage == 0 || u.Refusal.Code == refusal.OutcomeUnknown
			}
			r.holds(trueAnswers, inTurn, "%s said stage %d of submission %d after stage %d (%v)",
				m, u.Stage, s.plan.Number, stage, u.Refusal)
			if stage = u.Stage; stage.Last() || !r.inEarlierEra(m) {
				from := accountOfUpdate(m, g)
				from.unchecked = verifies
				r.hear(from, s, c, u)
			}
		}
		session := g.Open(s.caller, func(updates []gateway.Update) {
			for _, u := range updates {
				hear(u)
			}
		})
		submit, refused := session.Check(r.Now().Add(m.Skew),
			[]gateway.Submission{{Bytes: codec.Encode(s.Submission), Provisional: r.Chance(0.5), Verifies: verifies}})
		if submit != nil {
			submit()
		} else {
			hear(refused[0])
		}
		r.After(wait, func() {
			if hangUp && m.Core == g {
				m.Do(session.Close)
			}
		})
	})
	if s.Header.LegOn(r.forged) >= 0 {
		// The lying chain need not prove a commit, so another's word has to do.
		r.lookUp(s, r.honestLegs(s)[0], func(reply *gateway.LookupReply, no *refusal.Error) {
			if reply != nil && reply.Outcome != nil && committed(*reply.Outcome) {
				r.end(c, record.Unknown)
			}
			c.awaitsLiar = r.awaitsLiar(s, reply, no)
			r.excuse(s, c)
		})
	}
	r.After(wait, func() { r.try(s, c) })
}

func (r *run) excuse(s *submission, c *call) {
	keptOut := c.shed && c.awaitsLiar && !r.log.reachedAll(s)
	if (keptOut || r.log.isGivenUp(r.log.placesOnLiar[s.id])) && wire.TimeOf(r.Now()) < s.Header.Expiry {
		c.excused = r.Elapsed()
	}
}

// awaitsLiar reports whether an honest chain's answer leaves a call that is being shed with nothing but to wait. That is also so if a
// lying gateway has ordered it without the lying chain's leg. For a chain without a copy, no abort can be proven before the expiry.
func (r *run) awaitsLiar(s *submission, reply *gateway.LookupReply, no *refusal.Error) bool {
	if no != nil {
		return no.Code == refusal.NotFound
	}
	return hasDisasters(r.result.Seed) && reply.Outcome != nil && s.mangled && !s.replayed
}

func (r *run) hear(from account, s *submission, c *call, u gateway.Update) {
	switch u.Stage {
	case gateway.Saved:
		r.holds(savedWhenFinal, u.Place.Slot > 0 && u.Place.Slot <= r.witness.head,
			"submission %d was called saved at %v, but slot %d is the last final one",
			s.plan.Number, u.Place, r.witness.head)
		if s.places = append(s.places, u.Place); !c.over && c.Saved == record.Never {
			c.Saved, c.Place = r.Elapsed(), u.Place
		}
	case gateway.Provisional:
		if !c.over {
			c.Provisional = min(c.Provisional, r.Elapsed())
		}
	case gateway.Final, gateway.Expired:
		r.client.hear(from, s, &u, func(abort *proof.Abort, err error) {
			if r.client.expects(from, err, s.Header.Chains(), fmt.Sprint("ending of submission ", s.plan.Number)); err == nil {
				// A caller over plain HTTP has only the gateway's summary.
				r.holds(trueAnswers, reflect.DeepEqual(abort, u.Abort), "a gateway sums up submission %d as %+v, and a client as %+v",
					s.plan.Number, u.Abort, abort)
				r.conclude(s, c, &u)
			}
		})
	case gateway.Refused:
		r.saw("refusal/" + string(u.Refusal.Code))
		suspended := u.Refusal.Code == refusal.ChainSuspended &&
			slices.ContainsFunc(s.Header.Chains(), func(chain wire.ChainID) bool { return r.everSuspended[chain] })
		r.holds(trueAnswers, u.Refusal.Retryable() || suspended, "submission %d is valid, but got %v",
			s.plan.Number, u.Refusal)
		c.shed = r.forged != 0 && u.Refusal.Code == refusal.ChainLagging &&
			u.Refusal.Chain == r.Network.Chain(r.forged).Name
		r.excuse(s, c)
		if c.refusals++; c.refusals == c.tries && (c.tries >= maxRefusals || suspended) {
			r.end(c, record.Refused)
		} else if suspended {
			r.end(c, record.Unknown)
		}
	}
}

// conclude ends a call with an update that the client has believed.
func (r *run) conclude(s *submission, c *call, u *gateway.Update) {
	if len(u.LogProofs) > 0 {
		r.saw("outcome/proven by the log")
	}
	honest := slices.DeleteFunc(slices.Clone(u.Outcomes), func(o gateway.ChainOutcome) bool {
		return o.Attestation.Statement.Chain == r.forged
	})
	switch {
	case u.Stage == gateway.Expired:
		r.saw("outcome/expired")
		r.end(c, record.Expired)
	case len(u.Outcomes) > 0 && committed(u.Outcomes[0]) && len(honest) < len(r.honestLegs(s)):
		if r.saw("outcome/committed by the log"); !c.over {
			c.outcomes, c.byLog = honest, true
		}
		r.end(c, record.Final)
	// An abort that no honest chain has signed may have no outcome on any, so only the belief is checked.
	case len(honest) == 0:
		r.end(c, record.Unknown)
	default:
		if o := &honest[0].Outcome; !c.over {
			r.note("submission %d, ordered at %v, is final: %s by chain %d",
				s.plan.Number, o.Place, o.Reason.Cause, o.Culprit)
			c.outcomes = honest
		}
		if r.end(c, record.Final); r.Chance(0.2) && !r.calm() {
			r.After(r.Upto(pick(r, 0, time.Second)), func() { r.recall(s, honest[0].Attestation.Statement.Chain) })
		}
	}
}

func (r *run) end(c *call, fate record.Fate) {
	if !c.over {
		c.over, c.Fate, c.Ended = true, fate, r.Elapsed()
	}
}

// lookUp asks one chain about a submission. done runs unless the answer is not believed.
func (r *run) lookUp(s *submission, chain wire.ChainID, done func(*gateway.LookupReply, *refusal.Error)) {
	r.onGateway(func(m *machine, g *gateway.Gateway) {
		from := accountOf(m, g)
		g.Lookup("", s.id, chain, func(reply *gateway.LookupReply, no *refusal.Error) {
			var err error
			if no == nil && reply.Outcome != nil {
				chains, u := []wire.ChainID{chain}, gateway.Update{Outcomes: []gateway.ChainOutcome{*reply.Outcome}}
				_, err = r.client.ending(from(), s, chains, &u)
				r.client.expects(from(), err, chains, fmt.Sprint("outcome of submission ", s.plan.Number))
			}
			if err == nil {
				done(reply, no)
			}
		})
	})
}

// recall asks for an outcome that a client has been told.
func (r *run) recall(s *submission, chain wire.ChainID) {
	r.lookUp(s, chain, func(_ *gateway.LookupReply, no *refusal.Error) {
		r.holds(trueAnswers, no == nil || no.Retryable(), "submission %d is final, but a lookup got %v",
			s.plan.Number, no)
	})
}

func (r *run) honestLegs(s *submission) []wire.ChainID {
	return slices.DeleteFunc(s.Header.Chains(), func(chain wire.ChainID) bool { return chain == r.forged })
}

// callsEnd gives every call the same patience. A lying chain may stay flagged for ever, and a submission that it keeps
// out of the log then has no answer before it expires, so that one's time runs from then.
func (r *run) callsEnd() bool {
	start := r.Elapsed()
	for _, s := range r.traffic.submissions {
		for _, c := range s.calls {
			c.excused = max(c.excused, start)
			r.awaitSince(&c.excused, func() string {
				if c.over {
					return ""
				}
				return fmt.Sprintf("submission %d on chains %v (saved at %v, %d of %d tries refused) has no answer",
					s.plan.Number, s.Header.Chains(), c.Place, c.refusals, c.tries)
			})
		}
	}
	return !r.broken()
}

// read is a read whose answer was believed.
type read struct {
	mode  gateway.ReadMode
	sent  time.Duration
	reply *gateway.ReadReply
}

func (r *run) drawRead() {
	req := gateway.ReadRequest{Mode: pick(r,
		gateway.ReadFinal, gateway.ReadFinal, gateway.ReadFinal,
		gateway.ReadAtLeast, gateway.ReadExactly, gateway.ReadProvisional)}
	if req.Mode == gateway.ReadAtLeast || req.Mode == gateway.ReadExactly {
		req.Slot = wire.Slot(max(int(r.witness.head)+3-r.Rand.IntN(20), 1))
	}
	req.Verifies = r.witness.head%2 == 0
	r.read(req, some(r, r.honestChains), func(*gateway.ReadReply) {})
}

// read asks for the state of some chains. done runs only if there is an answer.
func (r *run) read(req gateway.ReadRequest, chains []wire.ChainID, done func(*gateway.ReadReply)) {
	for _, chain := range chains {
		req.Questions = append(req.Questions, gateway.Question{Chain: chain, Question: stateQuestion})
	}
	sent := r.Elapsed()
	r.onGateway(func(m *machine, g *gateway.Gateway) {
		from := accountOf(m, g)
		g.Read(req, func(reply *gateway.ReadReply, no *refusal.Error) {
			if no != nil {
				r.saw("refusal/" + string(no.Code))
				return
			}
			if r.inEarlierEra(m) {
				return
			}
			r.holds(trueAnswers, fits(req, reply), "the read %+v got %+v", req, reply)
			for i := range reply.Readings {
				seen, slots := reply.Readings[i].Statement.Time, r.witness.headers[reply.Slot].Time
				r.holds(trueAnswers, reply.Provisional || seen == slots,
					"a read of slot %d, whose time is %d, saw %d", reply.Slot, slots, seen)
			}
			told := from()
			told.unchecked = req.Verifies
			err := r.client.hearRead(told, req, reply, sent)
			takenBack := func(chain wire.ChainID) bool { return r.client.network.Takebacks(chain).Cover(req.Slot) }
			if req.Mode == gateway.ReadExactly && slices.ContainsFunc(chains, takenBack) { // the libraries do not ask for it
				r.holds(lostStaysLost, err != nil, "a client believes a reading of slot %d, which has been run again", req.Slot)
			} else if r.client.expects(told, err, chains, "read"); err == nil {
				done(reply)
			}
		})
	})
}

// fits checks what a reply says beside its readings.
func fits(req gateway.ReadRequest, reply *gateway.ReadReply) bool {
	provisional := req.Mode == gateway.ReadProvisional
	return reply.Provisional == provisional && (provisional || !slices.ContainsFunc(reply.Readings,
		func(reading wire.SignedReading) bool { return reading.Statement.Slot != reply.Slot }))
}
