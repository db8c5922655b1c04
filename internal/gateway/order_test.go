package gateway_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var ann, bob = sig.NewKey(sig.Seed{1}), sig.NewKey(sig.Seed{2})

var large = call{1, "add", 100_000}

// commitInOrder requires that no attempt has a place in the log ahead of an earlier one's.
func (w *world) commitInOrder(limit time.Duration, attempts ...*attempt) {
	w.t.Helper()
	w.commits(limit, attempts...)
	for i, later := range attempts[1:] {
		a, b := attempts[i].last().Place, later.last().Place
		require.LessOrEqual(w.t, cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Batch, b.Batch)), 0,
			"submission %d is at %v, and the one before it at %v", i+1, b, a)
	}
}

// numbered signs a submission again, at a position in its sender's lane.
func (w *world) numbered(number uint32, s *wire.Submission) *wire.Submission {
	for i := range s.Legs {
		leg := &s.Legs[i]
		leg.Lane, leg.Number, leg.Signature = 1, number, w.sender.Sign(wire.InLane(s.Header.ID(), 1, number))
	}
	return s
}

// validIn sends a submission that the log takes only after a while, to a gateway whose clock is ahead by some time.
func (w *world) validIn(wait, ahead time.Duration, calls ...call) *attempt {
	a, raw := new(attempt), codec.Encode(w.sign(w.Network.Params.Lifetime()+wait, calls...))
	w.on(0, func(g *gateway.Gateway) {
		hear := func(updates []gateway.Update) { a.updates, a.known = append(a.updates, updates...), w.Network }
		submit, _ := g.Open(w.caller, hear).Check(w.Now().Add(ahead), []gateway.Submission{{Bytes: raw}})
		submit()
	})
	return a
}

func TestALaterCallDoesNotPassItsSendersEarlySubmission(t *testing.T) {
	w := newWorld(t)
	w.sender = ann
	earlier, later := w.validIn(900*time.Millisecond, 0, add(1), add(2)), w.send(add(1))
	w.sender = bob
	w.commits(100*time.Millisecond, w.send(add(1)))
	w.sender = ann
	w.commitInOrder(2*time.Second, earlier, later, w.send(add(1), add(2)), w.send(add(2)))
}

// By the gateway's clock the first is valid, so it is batched. The log's time is behind that, so executors skip it.
func TestALaterCallDoesNotPassASubmissionThatIsOrderedTooSoon(t *testing.T) {
	w := newWorld(t)
	w.Node(w.Network.Gateways().Nodes[0]).Skew = 500 * time.Millisecond
	w.Run(time.Second)
	w.sender = ann
	w.commitInOrder(2*time.Second, w.validIn(400*time.Millisecond, 500*time.Millisecond, add(1)), w.send(add(1)))
	require.InDelta(t, 3, w.metric("saved_total"), 0, "the first was stored twice")
}

func TestASubmissionThatIsDatedFarAheadHoldsUpNothing(t *testing.T) {
	w := newWorld(t)
	w.sender = ann
	dated := w.validIn(5*time.Second, 5*time.Second, add(1))
	w.commits(100*time.Millisecond, w.send(add(1)))
	w.commits(6*time.Second, dated)
}

func TestLargeAndSmallSubmissionsOfASenderKeepTheirOrder(t *testing.T) {
	w := newWorld(t, shippedSlots)
	w.sender = ann
	w.commitInOrder(100*time.Millisecond, w.send(large), w.send(add(1)))
	w.commitInOrder(100*time.Millisecond, w.send(add(1)), w.send(large))

	var mixed []*attempt
	for i := range 1000 {
		if i%100 < 50 && i%2 == 0 {
			mixed = append(mixed, w.send(large))
		} else {
			mixed = append(mixed, w.send(add(1), add(2)))
		}
		w.Run(time.Millisecond)
	}
	w.commitInOrder(time.Second, mixed...)
	require.Less(t, w.longestWait(mixed), 150*time.Millisecond, "they do not go one at a time")
}

func TestWhatWaitsForItsSendersOrderOutlastsAHangUpAndAForgery(t *testing.T) {
	w := newWorld(t)
	w.sender = ann
	forged := w.sign(time.Minute, large)
	forged.Legs[0].Signature[0] ^= 1
	first, refused, unheard := w.send(add(1)), w.submit(0, forged), w.send(large)
	w.on(0, func(*gateway.Gateway) { unheard.cancel() })
	w.commitInOrder(time.Second, first, w.send(add(1)))
	require.Equal(t, refusal.BadSignature, w.await(0, refused).Refusal.Code)
	w.requireTotal(0, 1, 3)
}

// The batches expire, and the new quota has room for only a few of their submissions at a time.
func TestSubmissionsOverALoweredQuotaKeepTheirOrder(t *testing.T) {
	w := newChanging(t)
	learn, held := w.Filter, true
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Store); ok && held && from == w.secondGateway() {
			return nil
		}
		return learn(from, to, m)
	}
	w.sender = ann
	var sent []*attempt
	for range 10 {
		sent = append(sent, w.submit(1, w.sign(9*time.Minute, call{1, "add", 20_000}, add(2))))
	}
	sent = append(sent, w.submit(1, w.sign(9*time.Minute, add(2))))
	chain := *w.Network.Chain(1)
	chain.Quota = 50_000
	slot, no := w.propose(wire.Change{Revision: w.Network.Revision(1) + 1, Chain: chain}, admin)
	require.Nil(t, no)
	for w.sender = bob; w.status().Slot <= slot+w.Network.Params.BatchLife; {
		w.stream(time.Second, 100*time.Millisecond, add(2))
	}
	held = false
	w.commitInOrder(30*time.Second, sent...)
}

// A client cancels an overdue attempt and sends it again. Slots come in between.
func TestAnEarlySubmissionKeepsItsPlaceWhenItIsResent(t *testing.T) {
	for name, followed := range map[string]bool{"later one sent before the cancel": true, "after it": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.sender = ann
			s := w.sign(w.Network.Params.Lifetime()+900*time.Millisecond, add(1))
			first := w.submit(0, s)
			var later *attempt
			if followed {
				later = w.send(add(1))
			}
			w.Run(400 * time.Millisecond)
			w.on(0, func(*gateway.Gateway) { first.cancel() })
			w.stream(100*time.Millisecond, 10*time.Millisecond, add(2))
			if !followed {
				later = w.send(add(1))
			}
			w.commitInOrder(2*time.Second, w.submit(0, s), later)
			w.requireTotal(0, 1, 2)
		})
	}
}

// The outage begins at each step of a slot's agreement, so in some cases the first slot after it has a time from before it.
func TestCallsKeepTheirOrderJustAfterAnOutage(t *testing.T) {
	for step := range 12 {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			w := newWorld(t)
			w.submit(1, w.sign(time.Minute, add(2)))
			w.Run(time.Duration(step) * 500 * time.Microsecond)
			w.isolate(w.Network.Sequencers(), true)
			w.Run(5 * time.Second)
			heard, gate := false, w.Node(w.Network.Gateways().Nodes[0])
			w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
				if _, ok := m.(*wire.ProvenSlice); ok && to == gate {
					heard = true
				}
				return m
			}
			w.isolate(w.Network.Sequencers(), false)
			require.True(t, w.RunUntil(10*time.Second, func() bool { return heard }))
			w.sender = ann
			var sent []*attempt
			for range 400 {
				sent = append(sent, w.submit(0, w.sign(w.Network.Params.Lifetime()-2*time.Second, add(1))))
				w.Run(50 * time.Microsecond)
			}
			w.commitInOrder(5*time.Second, sent...)
		})
	}
}

// Only the log shows that the first is dated far ahead.
func TestAFastClockLetsNoSubmissionHoldUpOthersForLong(t *testing.T) {
	w := newWorld(t)
	w.Node(w.Network.Gateways().Nodes[0]).Skew = 500 * time.Millisecond
	w.Run(time.Second)
	w.sender = ann
	dated := w.validIn(2400*time.Millisecond, 2400*time.Millisecond, add(1))
	w.commits(2*time.Second, w.send(add(1)))
	w.commits(5*time.Second, dated)
}

// crowd puts so many strangers' bundles in the queue for the hot key.
func (w *world) crowd(bundles int) {
	for i := range bundles {
		w.sender = sig.NewKey(sig.Seed{3, byte(i)})
		w.holding("trade")
	}
	w.sender = ann
}

func (w *world) hangUp(attempts ...*attempt) {
	w.on(0, func(*gateway.Gateway) {
		for _, a := range attempts {
			a.cancel()
		}
	})
}

func (w *world) trade() *wire.Submission {
	return w.decidedBy(2, call{chain: 1, method: "trade"}, add(2))
}

func TestABundleThatWaitsForAHotKeyKeepsItsPlaceWhenItIsResent(t *testing.T) {
	atBothPaces(t, keepsItsPlaceAtAHotKey)
}

func keepsItsPlaceAtAHotKey(t *testing.T, pace func(*wire.Genesis)) {
	for name, ahead := range map[string]int{"at the key": 0, "still behind its sender's earlier call": 1} {
		t.Run(name, func(t *testing.T) {
			w := newHoldingWorld(t, pace)
			w.crowd(40)
			for range ahead {
				w.holding("trade")
				w.send(add(2))
			}
			s := w.trade()
			first, later := w.submit(0, s), w.send(add(2))
			w.crowd(40)
			w.hangUp(first)
			require.True(t, w.RunUntil(time.Second, func() bool { return w.metric("saved_total") > 1 }))
			require.Empty(t, later.updates, "the queue has moved, and the bundle still waits")
			w.commitInOrder(2*time.Second, w.submit(0, s), later)
			w.Run(time.Second)
			require.InDelta(t, 82+2*ahead, w.metric("saved_total"), 0, "the copy took no turn of its own")
		})
	}
}

// If the copy waited by itself, it would outlast the flood, and follow the later call with no word of that.
func TestAResendHearsThatItsBundleHasLostItsPlace(t *testing.T) {
	w := newHoldingWorld(t)
	for range 2000 {
		w.holding("trade")
	}
	s := w.trade()
	first := w.submit(0, s)
	w.Run(400 * time.Millisecond)
	w.hangUp(first)
	u := w.await(2*time.Second, w.submit(0, s))
	require.Equal(t, gateway.Refused, u.Stage)
	require.Equal(t, refusal.Overloaded, u.Refusal.Code)
}

func TestAForgeryThatWaitsForAHotKeyDoesNotTakeTheTrueBundleWithIt(t *testing.T) {
	w := newHoldingWorld(t)
	w.crowd(40)
	s := w.trade()
	s.Legs[1].Signature[0] ^= 1
	forged := w.submit(0, s)
	s.Legs[1].Signature[0] ^= 1
	w.commits(time.Second, w.submit(0, s))
	require.Equal(t, refusal.BadSignature, w.await(0, forged).Refusal.Code)
}

func TestBundlesWhoseCallerHasHungUpDoNotOverfillAHotKey(t *testing.T) {
	atBothPaces(t, hangUpAtAHotKey)
}

func hangUpAtAHotKey(t *testing.T, pace func(*wire.Genesis)) {
	w := newHoldingWorld(t, shippedSlots, pace)
	var flood, others []*attempt
	for range 2000 {
		flood = append(flood, w.holding("trade"))
	}
	w.hangUp(flood...)
	w.caller, w.sender = "another", bob
	for range 15 {
		others = append(others, w.holding("trade"))
		w.Run(100 * time.Millisecond)
	}
	w.commits(time.Second, others...)
	w.Run(time.Second)
	require.Less(t, w.metric("saved_total"), 15+60*float64(w.Network.Params.SlotInterval()/w.Network.Params.LeastGap()),
		"the key serves one signer once in two slots")
	require.Zero(t, w.metric("in_flight"))
}

func TestABundleWhoseCallerHasHungUpIsNotFollowedForLong(t *testing.T) {
	w := newHoldingWorld(t)
	w.isolate(w.Network.Executors(2), true)
	w.hangUp(w.holding("trade"))
	w.stream(3*time.Duration(w.Network.Params.Patience)*w.Network.Params.SlotInterval(), time.Millisecond, add(1))
	w.Run(500 * time.Millisecond)
	require.Zero(t, w.metric("in_flight"))
}

// The first batch expires between a cancel and the copy, when nothing is behind its submissions yet.
func TestASubmissionWhoseBatchExpiresKeepsItsPlaceWhenItIsResent(t *testing.T) {
	for name, quota := range map[string]uint64{"within its quota": 100 << 20, "over a lowered one": 50_000} {
		t.Run(name, func(t *testing.T) {
			w := newChanging(t)
			learn, held := w.Filter, true
			w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
				if _, ok := m.(*wire.Store); ok && held && from == w.secondGateway() {
					return nil
				}
				return learn(from, to, m)
			}
			for range 10 {
				w.submit(1, w.sign(9*time.Minute, call{1, "add", 20_000}))
			}
			w.sender = ann
			s := w.sign(9*time.Minute, add(1), add(2))
			first := w.submit(1, s)
			chain := *w.Network.Chain(1)
			chain.Quota = quota
			slot, no := w.propose(wire.Change{Revision: w.Network.Revision(1) + 1, Chain: chain}, admin)
			require.Nil(t, no)
			w.on(1, func(*gateway.Gateway) { first.cancel() })
			for w.sender = bob; w.status().Slot <= slot+w.Network.Params.BatchLife; {
				w.stream(time.Second, 100*time.Millisecond, add(2))
			}
			held, w.sender = false, ann
			w.Run(time.Second)
			later := w.submit(1, w.sign(time.Minute, add(2)))
			w.Run(10 * time.Second)
			w.commitInOrder(30*time.Second, w.submit(1, s), later)
		})
	}
}

// The gateway joins at a slot that is 6 s old, and for 2 s more gets only the slots that followed that. By those the
// first call is not valid yet, and the second is.
func TestCallsKeepTheirOrderWhileSlotsAreStale(t *testing.T) {
	t.Run("in a lane", func(t *testing.T) { keepOrderWhileSlotsAreStale(t, (*world).numbered) })
	t.Run("without one", func(t *testing.T) {
		keepOrderWhileSlotsAreStale(t, func(_ *world, _ uint32, s *wire.Submission) *wire.Submission { return s })
	})
}

func keepOrderWhileSlotsAreStale(t *testing.T, number func(*world, uint32, *wire.Submission) *wire.Submission) {
	w := newWorld(t)
	gate, found := w.Node(w.Network.Gateways().Nodes[0]), map[*sim.Node]wire.Message{}
	const lag = 6 * time.Second
	var stale bool
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m.(type) {
		case *wire.FoundSlice:
			if to == gate && stale {
				return found[from]
			} else if to == gate {
				found[from] = m
			}
		case *wire.ProvenSlice:
			if to == gate && stale {
				return nil
			} else if to == gate {
				w.After(lag, func() { gate.Do(func() { gate.Core.Receive(from.ID, m) }) })
			}
		}
		return m
	}
	for _, wait := range []time.Duration{lag, 100 * time.Millisecond} {
		gate.Crash()
		require.NoError(t, gate.Start())
		w.Run(wait)
		stale = true
	}
	w.sender = ann
	first := w.submit(0, number(w, 1, w.sign(w.Network.Params.Lifetime()-time.Second, add(1))))
	later := w.submit(0, number(w, 2, w.sign(time.Minute, add(1))))
	w.Run(2 * time.Second)
	stale = false
	w.commitInOrder(10*time.Second, first, later)
}
