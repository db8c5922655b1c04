package order_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve/idset"
	"harborline.example/harborline/internal/protocol/order"
	"harborline.example/harborline/internal/protocol/wire"
)

var seeds = flag.Uint64("seeds", 2000, "how many runs to simulate")

const (
	ownLane  = 1
	lifetime = 10 * time.Minute
)

// sent is a call as its program and the gateways know it.
type sent struct {
	*order.Call[*sent, struct{}]
	ordered      bool
	joined, left int // steps, and zero if it has not left
	ended        int
	placed       int // its place in the log, from 1
	committed    bool
}

// world is one signer, whose gateways keep all that they get, and order it at any time or never, whatever they have said.
type world struct {
	*testing.T
	seed   uint64
	draw   func(int) int
	step   int
	now    wire.Time
	book   order.Book[*sent, struct{}]
	offers order.Offers
	number uint32 // the last of the client's own lane
	marks  [3]*idset.Set
	logged int

	signed, calls []*sent
}

func (w *world) require(holds bool, what string) {
	if !holds {
		w.Fatalf("seed %d, step %d: %s", w.seed, w.step, what)
	}
}

func (w *world) sign(way order.Way, chains ...wire.ChainID) *sent {
	h := wire.Header{NotBefore: w.now.Add(-time.Duration(w.draw(50)) * time.Second)}
	h.Expiry = w.now.Add([]time.Duration{10, 60, 300}[w.draw(3)] * time.Second)
	s := &sent{ordered: way != order.Unordered}
	s.Call = &order.Call[*sent, struct{}]{ID: wire.ID{byte(w.step), byte(w.step >> 8)}, Life: order.LifeOf(&h), Awaited: w.draw(3) == 0, Owner: s}
	s.Stored = way == order.Fixed && w.seed%2 == 1
	var need order.Need
	for _, chain := range chains {
		s.Legs = append(s.Legs, order.Leg[*sent, struct{}]{LineKey: order.LineKey{Chain: chain}, Way: way})
		need = need.And(w.book.Need(order.LineKey{Chain: chain}, s.Life))
	}
	var at order.Position
	switch kind := w.draw(6); {
	case way == order.Key || (kind == 0 && way != order.Device):
	case kind == 1 && way == order.Fixed:
		at = order.Position{Lane: 2 + uint64(w.draw(2)), Number: uint32(1 + w.draw(4))}
	default:
		at = w.offers.Take(order.Offer{ID: s.ID, Life: s.Life, Chains: chains}, need, 10+uint64(w.step), w.now)
	}
	for i := range s.Legs {
		s.Legs[i].At = at
	}
	return s
}

func (w *world) join(s *sent) {
	w.number++
	for i := range s.Legs {
		if s.Legs[i].Way == order.Key {
			s.Legs[i].At = order.Position{Lane: ownLane, Number: w.number}
		}
	}
	s.joined, w.calls = w.step, append(w.calls, s)
	w.book.Join(s.Call)
	w.ask(s)
}

// ask carries the verdict on a call out.
func (w *world) ask(s *sent) {
	switch v := w.book.Next(s.Call); v.Step {
	case order.Leave:
		if s.State() == order.Waiting {
			w.book.Depart(s.Call)
			s.left = w.step
			for i := range s.Legs {
				w.offers.Sent(1, s.Legs[i].LineKey, s.ID, s.Legs[i].At, s.Expiry, s.Legs[i].At.Lane == ownLane, func() wire.Time { return w.now })
			}
		}
	case order.Sign:
		w.require(s.left == 0, "a call that has left is signed again")
		w.book.Resign(s.Call, v.At)
	case order.Refuse:
		w.require(s.left == 0, "a call that has left is refused")
		way := s.Legs[0].Way
		w.require((way != order.Key && way != order.Device) || w.sawBareEnd(s), "a key or a device is refused")
		w.end(s)
	case order.Prove:
		for _, claimed := range slices.Collect(w.book.Claims(s.Call)) {
			w.book.Prove(claimed, claimed.Owner.placed != 0)
		}
	case order.Wait:
	}
}

func (w *world) sawBareEnd(s *sent) bool {
	return slices.ContainsFunc(w.calls, func(c *sent) bool { return c.left != 0 && c.Legs[0].At.Lane == 0 && c.ended > s.joined })
}

// place is the rule of a chain.
func (w *world) place(s *sent) {
	if s.left == 0 || s.placed != 0 || s.Expiry < w.now {
		return
	}
	w.logged++
	s.placed, s.committed = w.logged, true
	for i := range s.Legs {
		leg, until := &s.Legs[i], s.Expiry
		if w.marks[leg.Chain].Forget(w.now); leg.At == leg.At.Lasting() {
			until = w.now.Add(lifetime + wire.ShortLife)
		}
		if leg.At.Lane != 0 && !w.marks[leg.Chain].Advance(idset.LaneOf(sig.PublicKey{}, leg.At.Lane), leg.At.Rank(), w.now, until) {
			s.committed = false
		}
	}
	for _, later := range w.calls {
		w.require(!s.committed || later.placed == 0 || !s.mustPrecede(later), "a call ran after a later one")
	}
}

// mustPrecede is the promise. A call without a position holds up nothing once its end has said so.
func (s *sent) mustPrecede(later *sent) bool {
	endedFirst := s.ended != 0 && s.ended < later.joined
	shares := false
	for i := range s.Legs {
		for j := range later.Legs {
			shares = shares || s.Legs[i].Chain == later.Legs[j].Chain
		}
	}
	bare := s.Legs[0].At.Lane == 0 || s.Legs[len(s.Legs)-1].At.Lane == 0
	return shares && s.ordered && later.ordered && s.joined < later.joined && (!s.Awaited || endedFirst) && (!bare || !endedFirst)
}

func (w *world) end(s *sent) {
	switch s.ended = w.step; {
	case s.left == 0:
		w.book.End(s.Call)
	case s.placed != 0 && w.draw(4) > 0:
		if w.book.Settle(s.ID); s.committed {
			w.book.Commit(s.Call)
		} else {
			w.book.Overtaken(s.Call)
		}
		w.book.End(s.Call)
	default:
		w.book.Abandon(s.Call)
	}
}

func (w *world) advance(s *sent) {
	switch event := w.draw(10); {
	case s.State() == order.Signing && event > 0:
		w.book.Signed(s.Call)
	case event < 2:
		w.end(s)
	case event < 4:
		w.book.Claim(s.Call)
	case event == 4 && s.State() == order.Sent:
		w.book.SetAside(s.Call)
	default:
		w.ask(s)
	}
}

func (w *world) open() []*sent {
	return slices.DeleteFunc(slices.Clone(w.calls), func(s *sent) bool { return s.ended != 0 })
}

func (w *world) storm() {
	ways := []order.Way{order.Unordered, order.Key, order.Device, order.Prompt, order.Fixed}
	for w.step = 1; w.step < 300; w.step++ {
		switch event, open := w.draw(20), w.open(); {
		case event < 3:
			w.signed = append(w.signed, w.sign(ways[w.draw(5)], [][]wire.ChainID{{1}, {1}, {2}, {1, 2}}[w.draw(4)]...))
		case event < 6 && len(w.signed) > 0:
			at := w.draw(len(w.signed))
			w.join(w.signed[at])
			w.signed = slices.Delete(w.signed, at, at+1)
		case event < 9 && len(w.calls) > 0:
			w.place(w.calls[w.draw(len(w.calls))])
		case event == 9:
			w.now = w.now.Add([]time.Duration{1, 1, 5, 75}[w.draw(4)] * time.Second)
			w.book.Expire(w.now)
		case len(open) > 0:
			w.advance(open[w.draw(len(open))])
		}
	}
}

// calm has a key's bundle leave after one more signature at most, and the book forget everything in the end.
func (w *world) calm() {
	for _, s := range w.open() {
		w.end(s)
	}
	w.step++
	last := w.sign(order.Key, 1, 2)
	if w.join(last); last.State() == order.Waiting { // it has had stored calls looked up
		w.ask(last)
	}
	if last.State() == order.Signing {
		w.book.Signed(last.Call)
		w.ask(last)
	}
	w.require(last.left != 0, "a key is locked out")
	w.place(last)
	for _, s := range w.calls {
		w.place(s)
	}
	w.end(last)
	w.book.Expire(w.now.Add(lifetime))
	w.require(!w.book.Remembers() && w.book.Line(order.LineKey{Chain: 1}) == nil && w.book.Line(order.LineKey{Chain: 2}) == nil, "the book leaks")
}

func TestSimulatedGatewaysRunNoCallLateAndLockNobodyOut(t *testing.T) {
	for seed := range *seeds {
		w := &world{T: t, seed: seed, draw: rand.New(rand.NewPCG(seed, 0)).IntN, now: wire.Time(0).Add(time.Hour)}
		w.marks = [3]*idset.Set{1: idset.New(), 2: idset.New()}
		w.storm()
		w.calm()
	}
}
