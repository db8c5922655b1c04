package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestADrillRunsItsOwnEntriesOnlyAfterTheRealSlots(t *testing.T) {
	live, drill := governed(), governed()
	drill.Genesis.Drill = true
	check := func(on, builtFor *wire.Network, notBefore wire.Time) error {
		s := bundle()
		s.Header.Network, s.Header.NotBefore = builtFor.SigningID(), notBefore
		return (&wire.Entry{Header: s.Header, Leg: s.Legs[0]}).Check(on, 1)
	}
	end := withTail(live, finalize(t, live, 10))
	last := end.Last().Time
	require.ErrorIs(t, check(drill, drill, last+1), wire.ErrWrongNetwork)
	require.NoError(t, drill.Learn(signRecovery(t, drill, planRecovery(t, drill, wire.Era{Kept: end}), 4, firstAdmin, secondAdmin)))
	require.NoError(t, check(drill, drill, last+1))
	require.NoError(t, check(drill, live, 0))
	require.ErrorIs(t, check(drill, drill, last), wire.ErrWrongNetwork)
	require.ErrorIs(t, check(live, drill, last+1), wire.ErrWrongNetwork, "so a lying gateway cannot carry it there")
	require.NotEqual(t, new(wire.Pass).Digest(live, 1, sig.PublicKey{}), new(wire.Pass).Digest(drill, 1, sig.PublicKey{}))
}
