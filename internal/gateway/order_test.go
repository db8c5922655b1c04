package gateway_test

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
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

func TestABundleThatWaitsForAHotKeyKeepsItsPlaceWhenItIsResent(t *testing.T) {
	w := newHoldingWorld(t)
	crowd := func() {
		for i := range 40 {
			w.sender = sig.NewKey(sig.Seed{3, byte(i)})
			w.holding("trade")
		}
		w.sender = ann
	}
	crowd()
	s := w.decidedBy(2, call{chain: 1, method: "trade"}, add(2))
	first, later := w.submit(0, s), w.send(add(2))
	crowd()
	w.on(0, func(*gateway.Gateway) { first.cancel() })
	w.Run(2 * w.Network.Params.SlotInterval())
	again := w.submit(0, s)
	w.commits(2*time.Second, again, later)
	var broken error
	if later.last().Place.Slot < again.last().Place.Slot {
		broken = errors.New("a call passed its sender's bundle, which was resent while it waited for a hot key")
	}
	knownbug.Shows(t, broken)
}
