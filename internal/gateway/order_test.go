package gateway_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/gateway"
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
