package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// holdFromManyCallers sends a bundle each millisecond for 3 s, from callers in turn, each with its own key.
func (w *world) holdFromManyCallers(callers int, method string, each func(i int)) (attempts []*attempt) {
	for i := range 3000 {
		caller := i % callers
		w.caller, w.sender = fmt.Sprint(caller), sig.NewKey(sig.Seed{3, byte(caller), byte(caller >> 8)})
		attempts = append(attempts, w.holding(method))
		each(i)
		w.Run(time.Millisecond)
	}
	return attempts
}

// tradeBesideANeighbour floods a hot key from 200 callers. A neighbour's bundles on free keys must commit promptly.
func (w *world) tradeBesideANeighbour() []*attempt {
	var neighbours []*attempt
	flood := w.holdFromManyCallers(200, "trade", func(i int) {
		if w.caller, w.sender = "neighbour", sig.NewKey(sig.Seed{2}); i >= 1500 {
			neighbours = append(neighbours, w.holding("add"))
		}
	})
	w.commits(200*time.Millisecond, neighbours...)
	w.Run(2 * time.Second)
	return flood
}

func TestManyCallersOfAHotKeyAreRefusedAndDoNotAbort(t *testing.T) {
	skipIfShort(t)
	w := newHoldingWorld(t, shippedSlots, fullPace)
	served, refused := split(w.tradeBesideANeighbour())
	w.commits(0, served...)
	require.Greater(t, len(served), 500)
	require.NotEmpty(t, refused)
}

// Quick slots let a key serve more, so none of these need be refused.
func TestManyCallersOfAHotKeyDoNotAbortUnderQuickSlots(t *testing.T) {
	skipIfShort(t)
	w := newHoldingWorld(t, shippedSlots)
	served, _ := split(w.tradeBesideANeighbour())
	w.commits(0, served...)
	require.Greater(t, len(served), 500)
}

func TestManyNewCallersOfFreeKeysAreAllServed(t *testing.T) {
	skipIfShort(t)
	w := newHoldingWorld(t, shippedSlots)
	w.commits(200*time.Millisecond, w.holdFromManyCallers(3000, "add", func(int) {})...)
}

// beginAtGateways has 30 new callers at each gateway trade at once. It returns how many were saved, and then aborted as busy.
func beginAtGateways(t *testing.T, gateways int) (busy int) {
	shape := sim.SmallShape
	shape.Gateways = gateways
	w := newHoldingWorld(t, shippedSlots, func(g *wire.Genesis) {
		sim.NewNetwork(shape, func(wide *wire.Genesis) { g.Gateways = wide.Gateways })
	})
	var trades []*attempt
	for i := range 30 * gateways {
		w.caller, w.sender = fmt.Sprint(i), sig.NewKey(sig.Seed{3, byte(i)})
		trades = append(trades, w.submit(i%gateways, w.decidedBy(2, call{chain: 1, method: "trade"}, add(2))))
	}
	w.Run(3 * time.Second)
	saved, _ := split(trades)
	require.Greater(t, len(saved), len(trades)/2)
	for _, a := range saved {
		if cause := w.await(0, a).Outcomes[0].Outcome.Reason.Cause; cause != wire.Committed {
			require.Equal(t, wire.Busy, cause)
			busy++
		}
	}
	return busy
}

func TestCallersThatBeginAtFourGatewaysAtOnceDoNotAbort(t *testing.T) {
	require.Zero(t, beginAtGateways(t, 4))
}

func TestCallersThatBeginAtFiveGatewaysAtOnceDoNotAbort(t *testing.T) {
	require.Zero(t, beginAtGateways(t, 5))
}

// beginBesideSlowExecutors has 40 new callers trade, while both chains' executors run for 20 ms between pauses.
// It returns how many bundles were saved, and then aborted for having waited too long.
func beginBesideSlowExecutors(t *testing.T, pause time.Duration) (late int) {
	const running, every = 20 * time.Millisecond, 5 * time.Millisecond
	w := newHoldingWorld(t, shippedSlots)
	w.Distance = func(from, to *sim.Node) time.Duration {
		if from.ID.Role == wire.RoleExecutor || to.ID.Role == wire.RoleExecutor {
			return 10 * time.Millisecond
		}
		return 0
	}
	executors := slices.Concat(w.Network.Executors(1).Nodes, w.Network.Executors(2).Nodes)
	var trades []*attempt
	for i := range 800 {
		for _, id := range executors {
			if time.Duration(i)*every%(running+pause) < running {
				w.Node(id).Resume()
			} else {
				w.Node(id).Pause()
			}
		}
		w.caller, w.sender = fmt.Sprint(i%40), sig.NewKey(sig.Seed{3, byte(i % 40)})
		trades = append(trades, w.holding("trade"))
		w.Run(every)
	}
	for _, id := range executors {
		w.Node(id).Resume()
	}
	w.Run(3 * time.Second)
	saved, _ := split(trades)
	require.NotEmpty(t, saved)
	for _, a := range saved {
		if cause := w.await(0, a).Outcomes[0].Outcome.Reason.Cause; cause != wire.Committed {
			require.Contains(t, []wire.Cause{wire.Conflict, wire.TimedOut}, cause)
			late++
		}
	}
	return late
}

func TestCallersThatBeginAtAHotKeyWithPromptExecutorsDoNotAbort(t *testing.T) {
	require.Zero(t, beginBesideSlowExecutors(t, 0))
}

func TestCallersThatBeginAtAHotKeyWithSlowExecutorsDoNotAbort(t *testing.T) {
	require.Zero(t, beginBesideSlowExecutors(t, 200*time.Millisecond))
}
