package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// The gateway has unsaved work when it freezes. On waking it finds calls that came before any slot, and more calls come
// while it reads the slots that it has missed.
func TestAGatewaysOwnPauseCostsOnlyTime(t *testing.T) {
	for _, pause := range []time.Duration{1100 * time.Millisecond, 3 * time.Second, 12 * time.Second} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			w := newWorld(t)
			w.sender = ann
			gate := w.Node(w.Network.Gateways().Nodes[0])
			attempts := w.stream(200*time.Millisecond, 5*time.Millisecond, add(1))
			gate.Pause()
			gate.Isolated = true // so that it has to fetch the slots
			for range 400 {
				attempts = append(attempts, w.arrive("", add(1)))
				w.Run(pause / 400)
			}
			gate.Isolated = false
			gate.Resume()
			attempts = append(attempts, w.stream(300*time.Millisecond, time.Millisecond, add(1))...)
			w.commitInOrder(3*time.Second, attempts...)
		})
	}
}

func TestAGatewayThatWakesInAnOutageSoonSaysSo(t *testing.T) {
	w := newWorld(t)
	gate := w.Node(w.Network.Gateways().Nodes[0])
	w.isolate(w.Network.Sequencers(), true)
	w.send(add(1))
	gate.Pause()
	w.Run(3 * time.Second)
	waiting := w.arrive("", add(1))
	gate.Resume()
	require.Equal(t, refusal.Unavailable, w.await(1100*time.Millisecond, waiting).Refusal.Code)
	for range 20 { // its own long sleeps are no pauses
		require.Equal(t, refusal.Unavailable, w.await(0, w.send(add(1))).Refusal.Code)
		w.Run(1700 * time.Millisecond)
	}
}

// A pause of over a second would otherwise count as an outage.
func TestAGatewayAllowsForThePausesOfAMachineThatABareQuorumNeeds(t *testing.T) {
	for name, layer := range map[string]func(*wire.Network) *wire.Committee{
		"storage": (*wire.Network).Storage, "sequencers": (*wire.Network).Sequencers,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			members := layer(w.Network)
			for _, id := range members.Nodes[members.Quorum:] {
				w.Node(id).Isolated = true
			}
			stream := func(d time.Duration) []*attempt { return w.stream(d, 10*time.Millisecond, add(1)) }
			attempts, needed := stream(2*time.Second), w.Node(members.Nodes[0])
			for _, pause := range []time.Duration{800 * time.Millisecond, 1500 * time.Millisecond, 2500 * time.Millisecond} {
				needed.Pause()
				attempts = append(attempts, stream(pause)...)
				needed.Resume()
				attempts = append(attempts, stream(200*time.Millisecond)...)
			}
			w.commits(5*time.Second, attempts...)
		})
	}
}
