package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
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
