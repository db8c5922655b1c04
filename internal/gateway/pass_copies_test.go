package gateway_test

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
)

// spendAndRest commits a whole burst through one gateway, and waits until the pass has all its room again.
func (w *sponsored) spendAndRest(via int) (committed []*wire.Submission) {
	for _, calls := range [][]call{{add(1)}, {add(1), add(2)}, {add(1)}} {
		s := w.withPass(time.Hour, calls...)
		w.commits(time.Second, w.submit(via, s))
		committed = append(committed, s)
	}
	w.Run(31 * time.Second)
	return committed
}

func (w *sponsored) hasJustOneBurst() {
	w.t.Helper()
	for range 3 {
		w.commits(time.Second, w.submit(0, w.withPass(time.Hour, add(1))))
	}
	w.refuses(refusal.PassUsedUp, w.withPass(time.Hour, add(1)))
}

func TestCopiesThatAGatewayDoesNotKnowLeaveAPassItsRoom(t *testing.T) {
	for _, route := range []string{"another gateway", "a restart", "a sender who leaves"} {
		t.Run(route, func(t *testing.T) {
			w := newSponsored(t)
			var committed []*wire.Submission
			if route == "a restart" {
				committed = w.spendAndRest(0)
				forgetful := w.Node(w.Network.Gateways().Nodes[0])
				forgetful.Kill()
				require.NoError(t, forgetful.Start())
				w.Run(time.Second)
			} else {
				committed = w.spendAndRest(1)
			}
			for range 2 {
				w.stores = 0
				for _, s := range committed {
					if a := w.submit(0, s); route == "a sender who leaves" {
						w.on(0, func(*gateway.Gateway) { a.cancel() })
					}
				}
				w.Run(time.Second)
			}
			require.Zero(t, w.stores, "the second copies")
			w.hasJustOneBurst()
		})
	}
}

// The call is parked behind a large one whose signature is still being checked.
func TestACallThatIsSentBackCostsItsPassNothing(t *testing.T) {
	w := newSponsored(t)
	l, signed := w.openLiner(), codec.Encode(w.withPass(time.Hour, add(1), add(2)))
	for range 3 {
		forged := w.sign(time.Minute, call{2, "add", 200_000})
		forged.Legs[0].Signature[0]++
		behind := l.sendBytes(nil, signed, []uint64{l.sendBytes(nil, codec.Encode(forged), nil)})
		require.Equal(t, []gateway.Stage{gateway.OutOfTurn}, l.stages(behind))
	}
	require.Zero(t, w.stores)
	w.hasJustOneBurst()
}

func TestACopyThatAGatewayDoesNotKnowIsNotStored(t *testing.T) {
	w := newSponsored(t)
	committed := w.spendAndRest(1)
	w.stores = 0
	w.commits(time.Second, w.submit(0, committed[0]))
	var broken error
	if w.stores > 0 {
		broken = errors.New("the copy was stored")
	}
	knownbug.Shows(t, broken)
}

func TestCopiesTakeNoRoomFromTheCallsBesideThem(t *testing.T) {
	for _, after := range []time.Duration{0, 2 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) {
			w := newSponsored(t)
			for _, s := range w.spendAndRest(1) {
				w.submit(0, s)
			}
			w.Run(after)
			var beside []*attempt
			for range 3 {
				beside = append(beside, w.submit(0, w.withPass(time.Hour, add(1))))
			}
			w.commits(time.Second, beside...)
			require.True(t, slices.IsSortedFunc(beside, func(a, b *attempt) int {
				return cmp.Compare(a.last().Outcomes[0].Outcome.Place.Slot, b.last().Outcomes[0].Outcome.Place.Slot)
			}))
			w.refuses(refusal.PassUsedUp, w.withPass(time.Hour, add(1)))
		})
	}
}

func TestALargeCopyTakesNoRoomFromSmallCalls(t *testing.T) {
	w := newSponsored(t)
	large := w.withPass(time.Hour, call{1, "add", 3500})
	w.commits(time.Second, w.submit(1, large))
	w.Run(31 * time.Second)
	w.submit(0, large)
	var beside []*attempt
	for range 3 {
		beside = append(beside, w.submit(0, w.withPass(time.Hour, add(1))))
	}
	w.commits(time.Second, beside...)
}

func TestNoMoreCallsWaitForARefundThanMayGetOne(t *testing.T) {
	w := newSponsored(t)
	w.isolate(w.Network.Executors(2), true)
	var burst []*attempt
	for i := range 10 {
		calls := []call{add(1)}
		if i < 3 { // so that chain 1 has no outcome before the deadline
			calls = append(calls, add(2))
		}
		burst = append(burst, w.submit(0, w.withPass(time.Hour, calls...)))
		w.Run(5 * time.Millisecond)
	}
	for _, a := range burst[6:] {
		require.Equal(t, refusal.PassUsedUp, w.await(5*time.Second, a).Refusal.Code)
	}
	require.False(t, burst[0].last().Stage.Last())
	for _, a := range burst[3:6] {
		require.Empty(t, a.updates)
	}
	for _, a := range burst[3:6] {
		require.Equal(t, refusal.PassUsedUp, w.await(5*time.Second, a).Refusal.Code)
	}
}
