package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/wire"
)

func TestAnOwnerWhoLearnsANextKeyCannotGetItsChangeRefused(t *testing.T) {
	n := ownedUnder(3)
	rekey := seatChange(n, wire.RoleStorage, 0, heldBy(9))
	require.NoError(t, n.Allows(approved(n, rekey, firstAdmin), 5, 500))

	taking := revised(n, 1, func(c *wire.Chain) { c.Executors[0] = member(9) })
	require.NoError(t, n.Allows(approved(n, taking, owner), 5, 500))
	n = n.Amended(wire.Amendment{Slot: 5, Change: taking})
	broken := n.Allows(approved(n, seatChange(n, wire.RoleStorage, 0, heldBy(9)), firstAdmin), 6, 500)
	if broken != nil {
		require.ErrorContains(t, broken, "another node's")
	}
	knownbug.Shows(t, broken)
}
