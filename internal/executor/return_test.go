package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestACatchUpIsPacedOnlyWhileThePeersServe(t *testing.T) {
	t.Parallel()
	const away, perSecond = 4 * time.Second, 100
	for name, c := range map[string]struct {
		crowded, peerDies bool
		least, most       time.Duration
	}{
		"on a crowded machine": {true, false, away, 5 * time.Second},
		"with time to spare":   {false, false, 500 * time.Millisecond, 1500 * time.Millisecond},
		"a peer dies":          {true, true, 0, 1200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, n, peer, standby := restingWorld(t, 1, 1)
			w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
				if from == n || to == n {
					return nil
				}
				return m
			}
			w.load(away, perSecond/50)
			n.Crowded, w.Filter = c.crowded, nil
			for before := w.metric(n, "outcomes_total"); w.metric(n, "outcomes_total") == before; {
				w.load(20*time.Millisecond, perSecond/50)
			}
			require.False(t, n.Core.Ready(), "or a rolling restart would go on to its peer")
			if c.peerDies {
				peer.Kill()
			}
			began := w.Now()
			for w.metric(n, "outcomes_total") < w.metric(standby, "outcomes_total")-perSecond/5 {
				w.load(20*time.Millisecond, perSecond/50)
				require.Less(t, w.Now().Sub(began), c.most)
			}
			require.GreaterOrEqual(t, w.Now().Sub(began), c.least)
			require.True(t, n.Core.Ready())
		})
	}
}

func TestAPrimaryThatIsToldToStopHandsOverToTheStandby(t *testing.T) {
	t.Parallel()
	w, primary, _, standby := restingWorld(t, 1, 1)
	primary.Do(func() { node.Settle(primary.Core, func() {}) })
	w.Run(10 * time.Millisecond)
	for range 20 { // no gateway calls it, and the primary's process lingers
		require.Zero(t, w.metric(standby, "resting"))
		w.load(20*time.Millisecond, 10)
	}
}
