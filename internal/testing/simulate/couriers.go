package simulate

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

// parcel is a bundle that a courier is making of an errand.
type parcel struct {
	wire.Header
	calls  []wire.Leg
	errand *errand.Placed
}

// courierLies each alter a bundle of several legs. The position is that of a leg which is not the home's.
var courierLies = []struct {
	name string
	tell func(p *parcel, other int)
}{
	{"courier changes the deciding leg", func(p *parcel, other int) {
		if p.Decider == 0 {
			p.Decider = p.Legs[other].Chain
		} else {
			p.Decider = 0
		}
	}},
	{"courier widens the bounds", func(p *parcel, _ int) {
		for i := range p.Amounts {
			p.Amounts[i].Max += 10
		}
	}},
	{"courier leaves a leg out", func(p *parcel, other int) { p.drop(other) }},
	{"courier leaves the home out", func(p *parcel, _ int) { p.drop(p.LegOn(p.errand.Home)) }},
	{"courier has a call swallow the word", func(p *parcel, other int) {
		c := p.choreOf(other)
		c.Steps = slices.Insert(c.Steps, 0, step{Op: opReceive, Chain: p.errand.Home})
		p.calls[other] = wire.Leg{Method: callChore, Args: asJSON(c)}
	}},
	{"courier has a call forge the word", func(p *parcel, _ int) {
		home := p.LegOn(p.errand.Home)
		c := p.choreOf(home)
		c.Says = slices.DeleteFunc(slices.Clone(p.Messages), func(m wire.LegMessage) bool { return m.From != p.errand.Home })
		p.calls[home] = wire.Leg{Method: callChore, Args: asJSON(c)}
	}},
	{"courier does without the word", func(p *parcel, _ int) {
		home := p.LegOn(p.errand.Home)
		p.calls[home] = wire.Leg{Method: callChore, Args: asJSON(p.choreOf(home))}
		p.Messages = slices.DeleteFunc(p.Messages, func(m wire.LegMessage) bool { return errand.IsWord(m.Data) })
	}},
	{"courier makes up an errand", func(p *parcel, _ int) {
		terms := p.errand.Terms
		terms.Until++
		data := asJSON(terms)
		*p = *parcelOf(&errand.Placed{Terms: terms, ID: errand.IDOf(data), Bytes: data})
	}},
}

// parcelOf returns the bundle that an honest courier makes.
func parcelOf(e *errand.Placed) *parcel {
	p := &parcel{Header: wire.Header{Decider: e.Decider, Amounts: e.OpenAmounts()}, errand: e}
	for _, chain := range e.Chains() {
		p.Legs, p.calls = append(p.Legs, wire.LegRef{Chain: chain}), append(p.calls, wire.Leg{Method: errand.Call, Args: e.Bytes})
		if chain != e.Home {
			p.Messages = append(p.Messages, wire.LegMessage{From: e.Home, To: chain, Data: errand.Word(e.ID)})
		}
	}
	for i := range e.Legs {
		p.Messages = append(p.Messages, p.choreOf(i).Says...)
	}
	return p
}

func (p *parcel) choreOf(leg int) (c chore) {
	_ = json.Unmarshal(p.errand.Legs[leg].Calls[0].Args, &c) // the home has written it
	return c
}

func (p *parcel) drop(leg int) {
	chain := p.Legs[leg].Chain
	p.Legs, p.calls = slices.Delete(p.Legs, leg, leg+1), slices.Delete(p.calls, leg, leg+1)
	p.Messages = slices.DeleteFunc(p.Messages, func(m wire.LegMessage) bool { return m.From == chain || m.To == chain })
	if p.Amounts = slices.DeleteFunc(p.Amounts, func(a wire.OpenAmount) bool { return a.Setter == chain || len(p.Legs) == 1 }); p.Decider == chain ||
		len(p.Legs) == 1 {
		p.Decider = 0
	}
}

// sendCouriers has some liars try an errand first, and then some honest couriers race for it, also after its end.
func (r *run) sendCouriers(e *errand.Placed) {
	for range r.Rand.IntN(3) * min(len(e.Legs)-1, 1) {
		r.After(r.Upto(20*ms), func() {
			p, lie := parcelOf(e), pick(r, courierLies...)
			lie.tell(p, (p.LegOn(e.Home)+1+r.Rand.IntN(len(p.Legs)-1))%len(p.Legs))
			r.saw("lie/" + lie.name)
			r.post(p.Header, p.calls)
		})
	}
	for range r.Rand.IntN(5) {
		r.After(r.Upto(pick(r, 0, 40*ms, 300*ms, 2*time.Second)), func() {
			p := parcelOf(e)
			r.post(p.Header, p.calls)
		})
	}
}

// post signs a submission with a new key, and hands it to one gateway. It is no part of the traffic, and nobody awaits its outcome.
func (r *run) post(h wire.Header, legs []wire.Leg) {
	if !r.registry.Rules().Since6() || r.calm() {
		return
	}
	seed := sig.Seed{'c', 'o', 'u', 'r', 'i', 'e', 'r'}
	binary.BigEndian.PutUint64(seed[8:], uint64(len(r.carried)))
	key := sig.NewKey(seed)
	h.Network, h.Expiry = r.Network.ID, wire.TimeOf(r.clientTime().Add(4*time.Second))
	for i := range legs {
		legs[i].Signer = key.Public()
		h.Legs[i].Digest = legs[i].Digest()
	}
	s := &wire.Submission{Header: h, Legs: legs}
	for i := range legs {
		legs[i].Signature = key.Sign(wire.InLane(h.ID(), 0, 0))
		r.givePass(s, i)
	}
	r.carried[h.ID()] = s
	r.traffic.byID[h.ID()] = &submission{Submission: s, id: h.ID(), plan: new(traffic.Plan)} // liars are asked about it
	r.onGateway(func(m *machine, g *gateway.Gateway) {
		session := g.Open(0, func([]gateway.Update) {})
		if submit, _ := session.Check(r.Now().Add(m.Skew), []gateway.Submission{{Bytes: codec.Encode(s)}}); submit != nil {
			submit()
		}
	})
}
