package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// The follower delivers only so many slices ahead. With a longer backlog, those show only a past in which the peers served.
func TestAnExecutorThatItsChainNeedsHurriesThroughALongBacklog(t *testing.T) {
	t.Parallel()
	const away, step, soon = 30 * time.Second, 20 * time.Millisecond, 3 * time.Second
	w, n, peer, _ := restingWorld(t, 1, 1)
	w.log.flags = true
	n.Pause()
	w.load(away, 1)
	peer.Kill()
	w.load(time.Second, 1)
	n.Occupied = true
	n.Resume()

	began := w.Now()
	for answered := false; !answered; {
		require.Less(t, w.Now().Sub(began), away, "the chain comes back")
		s := w.load(step, 1)[0]
		w.gateway(0).Send(&wire.TakeOver{}, w.Network.Executors(1).Nodes...) // as a gateway does that lacks a signature
		w.load(5*step, 1)
		told := w.outcomes[outcomeKey{0, 1, s.Header.ID()}]
		answered = told != nil && len(told.by) >= w.Network.Executors(1).Quorum
	}
	require.LessOrEqual(t, w.Now().Sub(began), soon, "the chain is down for so long after the executor's return")
}
