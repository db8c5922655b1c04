package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// A link counts until a dial fails, however long its peer is silent.
func TestAGatewayIsNotReadyBesideFrozenStorage(t *testing.T) {
	for name, givenUp := range map[string]bool{"its batch waits": false, "its batch has expired, and no call comes": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			storage, g := w.Network.Storage(), w.gatewayNode(0)
			frozen := storage.Nodes[storage.Quorum-1:]
			for _, id := range frozen {
				w.Node(id).Pause()
			}
			call := w.submit(0, w.sign(5*time.Second, add(1)))
			require.False(t, w.RunUntil(2900*time.Millisecond, func() bool { return !g.Core.Ready() }))
			w.Run(200 * time.Millisecond)
			require.False(t, g.Core.Ready())
			for givenUp && w.metric("stuck_lanes_total") == 0 {
				w.hangUp(call)
				w.gatewayNode(1).Send(new(wire.Rush), w.Network.Sequencers().Nodes...)
				require.False(t, w.RunUntil(time.Second, g.Core.Ready))
			}
			require.False(t, w.RunUntil(time.Second, g.Core.Ready))
			for _, id := range frozen {
				w.Node(id).Resume()
			}
			require.True(t, w.RunUntil(time.Second, g.Core.Ready))
			w.Run(100 * time.Millisecond) // for the slot of a batch that waits
			w.commits(time.Second, w.send(add(1)))
		})
	}
}

func TestAGatewayWithoutCallsIsNotReadyBesideFrozenStorage(t *testing.T) {
	w := newWorld(t)
	storage, g := w.Network.Storage(), w.gatewayNode(0)
	unready := func() bool { return !g.Core.Ready() }
	frozen := storage.Nodes[storage.Quorum-1:]
	for _, id := range frozen[1:] {
		w.Node(id).Pause()
	}
	require.False(t, w.RunUntil(10*time.Second, unready), "a quorum is enough")
	w.Node(frozen[0]).Pause()
	require.True(t, w.RunUntil(7*time.Second, unready))
	require.False(t, w.RunUntil(5*time.Second, g.Core.Ready))
	w.Node(frozen[0]).Resume()
	require.True(t, w.RunUntil(time.Second, g.Core.Ready))
}

// bootSequencers starts them all again, with their clocks off by some time.
func (w *world) bootSequencers(off time.Duration) {
	w.crash(w.Network.Sequencers().Nodes...)
	for _, id := range w.Network.Sequencers().Nodes {
		w.Node(id).Jump = off
	}
	w.start(w.Network.Sequencers().Nodes...)
}

func TestAGatewayRefusesCallsWhileTheLogsTimeIsBehind(t *testing.T) {
	w := newWorld(t)
	earlier := w.sign(time.Minute, add(1))
	w.commits(time.Second, w.submit(0, earlier))
	w.crash(w.Network.Sequencers().Nodes...)
	w.Run(10 * time.Second)
	w.bootSequencers(-8 * time.Second)
	w.Run(2 * time.Second)
	for range 2 {
		require.False(t, w.gatewayNode(0).Core.Ready())
		refused := w.await(time.Second, w.send(add(1)))
		require.Equal(t, gateway.Refused, refused.Stage)
		require.Equal(t, refusal.Unavailable, refused.Refusal.Code)
		require.ErrorContains(t, refused.Refusal, "the log's time")
		w.requireTotal(0, 1, 1)
		ending, no := ask(w, 0, func(g *gateway.Gateway, done func(*gateway.Update, *refusal.Error)) {
			g.Ending("", &earlier.Header, done)
		})
		require.Nil(t, no)
		require.Equal(t, gateway.Final, ending.Stage)

		w.gatewayNode(0).Kill()
		w.start(w.gatewayNode(0).ID)
		w.Run(time.Second)
	}
	w.bootSequencers(0)
	require.True(t, w.RunUntil(time.Second, w.gatewayNode(0).Core.Ready))
	w.commits(time.Second, w.send(add(1)))
}

func TestAGatewayWhoseOwnClockIsFastTakesCalls(t *testing.T) {
	w := newWorld(t)
	storage, g := w.Network.Storage(), w.gatewayNode(0)
	for _, id := range storage.Nodes[:storage.Quorum-1] {
		w.Node(id).Jump = 10 * time.Second
	}
	g.Kill()
	g.Skew = 10 * time.Second
	w.start(g.ID)
	w.Run(time.Second)
	w.commits(time.Second, w.stream(2*time.Second, 100*time.Millisecond, add(1))...)
}

func TestACallThatIsTakenWhileTheLogStandsCommitsAfterwards(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Sequencers(), true)
	w.Run(10 * time.Second)
	waiting := w.send(add(1))
	w.Run(50 * time.Millisecond)
	w.isolate(w.Network.Sequencers(), false)
	w.commits(5*time.Second, waiting)
	w.commits(time.Second, w.send(add(1)))
}
