package gateway_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/wire"
)

func TestALyingGatewayCannotMoveANodeThatIsNeeded(t *testing.T) {
	w := newChanging(t)
	w.Node(seatOf(wire.RoleStorage, 1)).Kill()
	seat := w.Network.Entry(seatOf(wire.RoleStorage, 0))
	seat.Address = "elsewhere:1"
	signed := &wire.SignedChange{Change: wire.Change{Revision: 1, Seat: &seat, Expiry: wire.TimeOf(w.Now().Add(time.Hour))}}
	_, no := w.propose(signed.Change, admin)
	require.ErrorContains(t, no, "break a quorum")
	signed.Approve(w.Network, admin)
	for _, id := range w.Network.Sequencers().Nodes {
		w.Node(id).Deliver(seatOf(wire.RoleGateway, 1), signed)
	}
	require.False(t, w.RunUntil(5*time.Second, func() bool { return w.Network.Admitted(&signed.Change) != 0 }))
}

func TestSequencersOnOldDisksBeginNoSecondLogAfterABlackout(t *testing.T) {
	t.Parallel()
	forgets := func(pause time.Duration) bool {
		w := startWorld(t)
		restore := w.backUp()
		w.commits(time.Second, w.send(add(1)))
		w.Run(pause)
		others := slices.Concat(w.Network.Storage().Nodes, w.Network.Gateways().Nodes, w.Network.Executors(1).Nodes, w.Network.Executors(2).Nodes)
		for _, id := range others {
			w.Node(id).Crash()
		}
		restore(wire.RoleSequencer)
		for _, id := range others {
			require.NoError(t, w.Node(id).Start())
		}
		w.Run(10 * time.Second)
		_, no := w.read(0, gateway.ReadRequest{}, 2) // the first chain's executors notice, and stop
		return no == nil && w.await(time.Second, w.send(add(2))).Stage == gateway.Final
	}
	require.False(t, forgets(3*time.Second))
	require.False(t, forgets(0))
}

// A link counts until a dial fails, however long its peer is silent.
func TestAGatewayIsNotReadyBesideFrozenStorage(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	storage, g := w.Network.Storage(), w.gatewayNode(0)
	require.True(t, g.Core.Ready())
	for _, id := range storage.Nodes[storage.Quorum-1:] {
		w.Node(id).Pause()
	}
	w.send(add(1))
	var broken error
	if !w.RunUntil(20*time.Second, func() bool { return !g.Core.Ready() }) {
		broken = errors.New("it is ready, and can save no call")
	}
	knownbug.Shows(t, broken)
}
