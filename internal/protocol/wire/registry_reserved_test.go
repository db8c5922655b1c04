package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestAnOwnerWhoLearnsANextKeyCannotGetItsChangeRefused(t *testing.T) {
	n, next := ownedUnder(4), wire.GenerateNodeKey(true).Public()
	take := func(c *wire.Chain) { c.Executors[0] = wire.Member{Key: next, Address: "owner:1"} }
	require.ErrorContains(t, n.Allows(approved(n, revised(n, 1, take), owner), 5, 500), "starts with "+next.String()[:3])
	require.NoError(t, n.Allows(approved(n, seatChange(n, wire.RoleStorage, 0, func(s *wire.SeatChange) { s.Key, s.Address = next, "host:9" }), firstAdmin), 5, 500))

	old := ownedUnder(3)
	require.NoError(t, old.Allows(approved(old, revised(old, 1, take), owner), 5, 500), "old slots replay as they ran")
}
