package executor_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// idleWorld has executors that get no pushes, and wait for nothing.
func idleWorld(t *testing.T) *world {
	w := newWorld(t, 1, 1)
	w.push = false
	w.outcome(0, w.load(20*time.Millisecond, 1)[0])
	w.Run(5 * time.Second)
	w.outcome(0, w.load(20*time.Millisecond, 1)[0])
	w.Run(300 * time.Millisecond)
	return w
}

func TestAnIdleExecutorThatIsCalledOnFindsTheLogAtOnce(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(w *world){
		"a sequencer": func(w *world) {
			w.Node(w.Network.Sequencers().Nodes[2]).Send(&wire.Hurry{}, w.Network.Executors(1).Nodes...)
		},
		"a gateway": func(w *world) { w.gateway(0).Send(&wire.TakeOver{}, w.Network.Executors(1).Nodes...) },
	} {
		w := idleWorld(t)
		for _, index := range []int{0, 1, 3} { // the chain's first sources
			w.Node(w.Network.Sequencers().Nodes[index]).Kill()
		}
		s, began := w.load(20*time.Millisecond, 1)[0], w.Now()
		call(w)
		w.outcome(0, s)
		require.Less(t, w.Now().Sub(began), time.Second, name)
	}
}

func TestANewSourceThatBringsOnlyOldSlicesLeavesAnExecutorReady(t *testing.T) {
	t.Parallel()
	w := idleWorld(t)
	n := w.executor(1, 0)
	own := slices.IndexFunc(w.log.follows, func(s *subscription) bool { return s.executor == n.ID })
	w.Node(w.log.follows[own].sequencer).Kill()
	w.Run(time.Second)
	w.load(20*time.Millisecond, 1)
	require.False(t, w.RunUntil(10*time.Second, func() bool { return !n.Core.Ready() }))
}
