package simulate

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
)

// FirstErrands is the first seed with errands. The ninth tenth of every hundred million seeds has them, also among the disasters.
const FirstErrands = 80_000_000

func hasErrands(seed uint64) bool { return seed%100_000_000/10_000_000 == FirstErrands/10_000_000 }

// Errands meet the traffic's holds, and change nothing that it reads. So a serial run of the traffic alone still gives every result.
const (
	callHire, callChore, callMourn = "hire", "chore", "mourn"
	eventChore, eventMourned       = "chore", "mourned"
	mostErrands                    = 30 // in one storm
	party                          = "crew"
)

// order is the arguments of the call that places an errand.
type order struct {
	Token   uint32 // tells errands apart
	Within  time.Duration
	Chains  []app.ChainID
	Chores  []chore
	Decider app.ChainID
	Amounts []errand.Amount
}

// chore is the arguments of the call that each leg of an errand makes. It is as careless as a call can be.
type chore struct {
	Token uint32
	Steps []step        `json:",omitempty"`
	Says  []app.Message `json:",omitempty"`
}

// deed is the event of a chore.
type deed struct {
	Token  uint32
	Signer app.Account
}

func declareErrands(a *app.Application) {
	app.Call(a, callHire, "Places an errand.", func(ctx *app.Context, o order) (app.None, error) {
		e := app.Errand{Party: party, Within: o.Within, Decider: o.Decider, Memo: fmt.Sprint(o.Token), Lapsed: app.Later(callMourn, o.Token)}
		for i, chain := range o.Chains {
			e.Legs = append(e.Legs, app.On(chain, callChore, o.Chores[i]))
		}
		for _, amount := range o.Amounts {
			e.Amounts = append(e.Amounts, app.OpenAmount(amount))
		}
		return app.None{}, ctx.PlaceErrand(e)
	})
	app.Call(a, callChore, "Takes steps, and sends what it is told to.", func(ctx *app.Context, c chore) (_ app.None, err error) {
		for _, s := range c.Steps {
			err = errors.Join(err, s.take(ctx, a.Version(), new([]uint64)))
		}
		for _, m := range c.Says {
			err = errors.Join(err, ctx.Send(m.To, m.Data))
		}
		ctx.Emit(eventChore, deed{c.Token, ctx.Signer()})
		return app.None{}, err
	})
	app.Scheduled(a, callMourn, "Tells of a lapse.", func(ctx *app.Context, token uint32) error {
		ctx.Emit(eventMourned, token)
		return nil
	})
}

// scheduleErrands has honest chains place errands throughout the storm that begins now, some of them with a leg on the lying chain.
func (r *run) scheduleErrands() {
	if !hasErrands(r.result.Seed) {
		return
	}
	if r.carried == nil {
		r.carried = map[wire.ID]*wire.Submission{}
	}
	for range mostErrands - r.Rand.IntN(20) {
		r.lastToken++
		token := r.lastToken
		r.After(100*ms+r.Upto(r.calmAt-200*ms), func() {
			home := pick(r, r.honestChains...)
			leg := wire.Leg{Method: callHire, Args: asJSON(r.drawOrder(home, token))}
			r.post(wire.Header{Legs: []wire.LegRef{{Chain: home}}}, []wire.Leg{leg})
		})
	}
}

func (r *run) drawOrder(home wire.ChainID, token uint32) order {
	o := order{Token: token, Within: pick(r, 30*ms, 300*ms, time.Second, 3*time.Second, 3*time.Second), Chains: some(r, r.traffic.chains())}
	if !slices.Contains(o.Chains, home) {
		o.Chains = append(o.Chains, home)
	}
	for range o.Chains {
		c := chore{Token: token}
		if r.Chance(0.3) && !r.drops.uncontended {
			c.Steps = append(c.Steps, pick(r, step{Op: opPeek, Key: r.traffic.key(registers)}, step{Op: opCount, Key: r.traffic.key(purses)}))
		} else if r.Chance(0.05) {
			c.Steps = append(c.Steps, step{Op: opRefuse})
		}
		o.Chores = append(o.Chores, c)
	}
	if len(o.Chains) == 1 {
		return o
	}
	if r.Chance(0.5) {
		o.Decider = pick(r, o.Chains...)
	}
	if r.Chance(0.5) {
		o.Chores[0].Says = []app.Message{{From: o.Chains[0], To: o.Chains[1], Data: remittance(uint64(token))}}
		o.Chores[1].Steps = append(o.Chores[1].Steps, step{Op: opReceive, Chain: o.Chains[0]})
	}
	if r.Chance(0.3) {
		o.Amounts = []errand.Amount{{Name: openAmount, Setter: o.Chains[0], Max: 5}}
		o.Chores[0].Steps = append(o.Chores[0].Steps, step{Op: opSet, Key: r.traffic.key(purses), Amount: 7})
		o.Chores[1].Steps = append(o.Chores[1].Steps, step{Op: opSpend, Open: true})
	}
	return o
}

// racesForErrand marks the calls that meet at an errand's counter: those of its couriers, and its end.
func (r *run) racesForErrand(id wire.ID, by wire.Call) bool {
	s := r.carried[id]
	return (s != nil && s.Legs[0].Method == errand.Call) || by.Method == errand.Lapse
}

// errandFate is what a twin has seen of the errand with one token.
type errandFate struct {
	placed                       *errand.Placed // on its home
	done, lapsed, mourned, deeds int
}

func (t *twin) fateOf(token uint32) *errandFate {
	if t.errands[token] == nil {
		t.errands[token] = new(errandFate)
	}
	return t.errands[token]
}

// noteErrands takes a slot's outcomes. It holds each errand to one end, and each bundle that commits to its errand's shape.
func (t *twin) noteErrands(out *resolve.Output) {
	if t.carried == nil {
		return
	}
	for i, o := range out.Outcomes {
		if s := t.carried[o.ID]; s != nil && s.Legs[s.Header.LegOn(t.chain)].Method == errand.Call {
			t.saw("errand/" + o.Reason.Cause.String() + " " + o.Reason.Name)
			t.checkShape(s, &o, out.Calls.At(i))
		}
		for _, news := range errand.Read(t.chain, o.Events) {
			t.noteNews(news, out.Time)
		}
		for _, event := range o.Events {
			var d deed
			if event.Name == eventMourned && json.Unmarshal(event.Data, &d.Token) == nil {
				f := t.fateOf(d.Token)
				f.mourned++
				t.holds(errandOnce, f.mourned <= f.lapsed, "errand %d is mourned again, or without a lapse", d.Token)
			} else if event.Name == eventChore && json.Unmarshal(event.Data, &d) == nil && slices.ContainsFunc(t.honestChains,
				func(home wire.ChainID) bool { return d.Signer == app.PartyAccount(home, party) }) {
				t.fateOf(d.Token).deeds++
			}
		}
	}
}

func (t *twin) checkShape(s *wire.Submission, o *wire.Outcome, by wire.Call) {
	var terms errand.Terms
	if h := &s.Header; o.Reason.Cause == wire.Committed && json.Unmarshal(s.Legs[h.LegOn(t.chain)].Args, &terms) == nil {
		t.holds(errandWhole, slices.Equal(h.Chains(), terms.Chains()) && h.Decider == terms.Decider && slices.Equal(h.Amounts, terms.OpenAmounts()),
			"a bundle with the header %+v has carried the errand %+v", h, terms)
		signer := s.Legs[h.LegOn(t.chain)].ActsFor()
		if t.state.Registry().ChainRulesAt(t.chain, t.state.Slot).Since7() {
			signer = errand.PartyAccount(terms.Home, terms.Party)
		}
		t.holds(errandWhole, by.Signer == signer, "history has the errand %+v under %s", terms, by.Signer)
	}
}

func (t *twin) noteNews(news errand.News, now wire.Time) {
	if e := news.Placed; e != nil {
		var token uint32
		_ = json.Unmarshal([]byte(e.Memo), &token) // the call that placed it has written it
		t.fateOf(token).placed, t.tokens[e.ID] = e, token
		t.sendCouriers(e)
		return
	}
	f := t.fateOf(t.tokens[news.ID])
	if t.saw("errand/" + news.Event); news.Event == errand.EventDone {
		f.done++
	} else {
		f.lapsed++
	}
	t.holds(errandOnce, f.placed != nil && f.done+f.lapsed == 1 && (f.lapsed == 0 || f.placed.Until <= now),
		"on chain %d, errand %d has committed %d times and lapsed %d times, or was never placed, or lapses early",
		t.chain, t.tokens[news.ID], f.done, f.lapsed)
}

// checkErrands follows each slot. A party has acted once on each honest chain of an errand that has committed, and otherwise nowhere.
func (l *finalLog) checkErrands() {
	if l.carried == nil {
		return
	}
	for token := range l.lastToken + 1 {
		var chains []wire.ChainID
		for _, home := range l.honestChains {
			if f := l.twin(home).errands[token]; f != nil && f.placed != nil && f.done > 0 {
				chains = f.placed.Chains()
			}
		}
		for _, chain := range l.honestChains {
			deeds, want := 0, 0
			if f := l.twin(chain).errands[token]; f != nil {
				deeds = f.deeds
			}
			if slices.Contains(chains, chain) {
				want = 1
			}
			if deeds+want > 0 {
				l.holds(errandWhole, deeds == want, "the party has acted %d times on chain %d for errand %d, which has committed on %v",
					deeds, chain, token, chains)
			}
		}
	}
}

// endlessErrand names one that is past its end on a chain that is not suspended, and has neither committed nor been mourned.
func (r *run) endlessErrand() string {
	for _, chain := range r.honestChains {
		for token := range r.lastToken + 1 {
			f := r.log.twin(chain).errands[token]
			if f != nil && f.placed != nil && f.done+f.mourned == 0 && f.placed.Until <= r.log.state.Time &&
				!r.registry.AbortsCallsOf(chain, r.log.state.Slot) {
				return fmt.Sprintf("errand %d of chain %d has neither committed nor lapsed", token, chain)
			}
		}
	}
	return ""
}
