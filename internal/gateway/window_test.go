package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// floodSlowStorage sends 4,000 a second to chain 1 and 100 to chain 2, while saving takes so much longer.
func floodSlowStorage(t *testing.T, delay time.Duration) (w *world, flood, others []*attempt) {
	w = newWorld(t)
	w.commits(time.Second, w.send(add(1)))
	w.Distance = func(from, to *sim.Node) time.Duration {
		if from.ID.Role == wire.RoleGateway && to.ID.Role == wire.RoleStorage {
			return delay
		}
		return 0
	}
	for range 320 {
		for range 40 {
			flood = append(flood, w.send(add(1)))
		}
		others = append(others, w.send(add(2)))
		w.Run(10 * time.Millisecond)
	}
	return w, flood, others
}

// All that is sent is saved at the rate at which it comes, so a refusal would shorten no wait.
func TestADelayThatIsNoLongerThanABurstsRefusesNothing(t *testing.T) {
	skipIfShort(t)
	w, flood, others := floodSlowStorage(t, 550*time.Millisecond)
	w.commits(2*time.Second, append(flood, others...)...)
}

func TestAFloodedChainLeavesOthersRoomInTheWindow(t *testing.T) {
	skipIfShort(t)
	w, flood, others := floodSlowStorage(t, 850*time.Millisecond)
	// At the moment when the window narrows, it is overfull for all.
	_, refused := split(flood[len(flood)*3/4:])
	require.NotEmpty(t, refused)
	require.Equal(t, refusal.Overloaded, refused[0].Code)
	require.Equal(t, "chain-1", refused[0].Chain)
	w.commits(2*time.Second, others[len(others)*3/4:]...)
}

// The chain's reports are on time, so the log shows no lag.
func TestAChainWhoseOutcomesQueueIsHeldToWhatItFinishes(t *testing.T) {
	skipIfShort(t)
	w := newWorld(t)
	w.commits(time.Second, w.send(add(1)))
	var queue time.Duration
	w.Distance = func(from, to *sim.Node) time.Duration {
		if from.ID.Chain == 1 && to.ID.Role == wire.RoleGateway {
			return queue
		}
		return 0
	}
	var flood, others []*attempt
	for range 250 {
		queue += 5 * time.Millisecond
		for range 40 {
			flood = append(flood, w.send(add(1)))
		}
		others = append(others, w.send(add(2)))
		w.Run(10 * time.Millisecond)
	}
	accepted, refused := split(flood)
	require.NotEmpty(t, refused)
	require.Equal(t, []any{refusal.Overloaded, "chain-1"}, []any{refused[0].Code, refused[0].Chain})
	require.GreaterOrEqual(t, w.metric("unsaved_limit"), 12_000.0, "the gateway's own window stays open")
	queue = 0
	w.commits(2*time.Second, append(accepted, others...)...)
	w.commits(time.Second, w.stream(time.Second, time.Millisecond, add(1))...)
}
