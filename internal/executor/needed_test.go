package executor_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
)

// The pace goes by the delivered slices, and the follower delivers only so many ahead. With a longer backlog, the executor sees only
// a past in which its peers served.
func TestAnExecutorThatItsChainNeedsHurriesThroughALongBacklog(t *testing.T) {
	t.Parallel()
	const away, step, soon = 30 * time.Second, 20 * time.Millisecond, 3 * time.Second
	w, n, peer, _ := restingWorld(t, 1, 1)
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
	var broken error
	if down := w.Now().Sub(began); down > soon {
		broken = fmt.Errorf("the chain is down for %v after the executor's return", down)
	}
	knownbug.Shows(t, broken)
}
