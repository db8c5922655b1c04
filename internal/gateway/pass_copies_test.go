package gateway_test

import (
	"errors"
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

func TestACopyThatAGatewayDoesNotKnowIsNotStoredAndTakesNoRoomMeanwhile(t *testing.T) {
	w := newSponsored(t)
	committed := w.spendAndRest(1)
	w.stores = 0
	for _, s := range committed {
		w.submit(0, s)
	}
	var broken error
	if no := w.await(time.Second, w.submit(0, w.withPass(time.Hour, add(1)))).Refusal; no != nil {
		require.Equal(t, refusal.PassUsedUp, no.Code)
		require.NotZero(t, w.stores)
		broken = errors.New("the copies were stored, and a call beside them was refused")
	}
	knownbug.Shows(t, broken)
}
