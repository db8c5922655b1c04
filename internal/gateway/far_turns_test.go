package gateway_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

// tradeOnFirst holds the first chain's one book.
var tradeOnFirst = call{chain: 1, method: "trade"}

// newFarRegions has the default deadlines, and a signer for each submission.
func newFarRegions(t *testing.T, hop time.Duration) *world {
	w := newRegions(t, func(g *wire.Genesis) { g.Params = wire.DefaultParams() })
	w.sender, w.Apart = nil, func(a, b wire.NodeID) time.Duration {
		if region(a) == region(b) {
			return 0
		}
		return hop
	}
	w.Run(3 * time.Second)
	return w
}

// losePushesTo leaves a chain to fetch its sections once their slots are final.
func (w *world) losePushesTo(chain wire.ChainID) {
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, pushed := m.(*wire.Push); pushed && to.ID.Chain == chain {
			return nil
		}
		return m
	}
}

func (w *world) causeOf(a *attempt) wire.Cause {
	u := w.await(20*time.Second, a)
	require.Equal(w.t, gateway.Final, u.Stage, "%v", u.Refusal)
	if u.Abort != nil {
		return u.Abort.Reason.Cause
	}
	return u.Outcomes[0].Outcome.Reason.Cause
}

func TestAcrossRegionsAChainThatHasToFetchLosesNoBundleForWhichOthersWait(t *testing.T) {
	t.Parallel()
	for _, hop := range []time.Duration{40 * time.Millisecond, 55 * time.Millisecond, 80 * time.Millisecond} {
		t.Run(fmt.Sprint(hop), func(t *testing.T) {
			w := newFarRegions(t, hop)
			w.losePushesTo(2)
			for range 3 {
				holder, waiter := w.send(tradeOnFirst, add(2)), w.send(tradeOnFirst)
				require.Equal(t, wire.Committed, w.causeOf(holder))
				require.Equal(t, wire.Committed, w.causeOf(waiter))
				w.Run(time.Second)
			}
		})
	}
}

// Slots would have to slow down for a chain that says it is far, which its owner could use against all others.
func TestAChainThatIsFarFromNearSequencersLosesNoBundleForWhichOthersWait(t *testing.T) {
	w := newWorld(t, func(g *wire.Genesis) { g.Params = wire.DefaultParams() })
	w.Apart = func(a, b wire.NodeID) time.Duration {
		if (a.Chain == 2) == (b.Chain == 2) {
			return 0
		}
		return 150 * time.Millisecond
	}
	w.Run(3 * time.Second)
	w.losePushesTo(2)
	holder, waiter := w.send(tradeOnFirst, add(2)), w.send(tradeOnFirst)
	require.Equal(t, wire.Committed, w.causeOf(waiter))
	var broken error
	if cause := w.causeOf(holder); cause != wire.Committed {
		require.Equal(t, wire.TimedOut, cause)
		broken = errors.New("the bundle has timed out, though both its chains are up")
	}
	knownbug.Shows(t, broken)
}
