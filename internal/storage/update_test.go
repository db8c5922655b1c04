package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestARecordThatIsClaimedAndFoundUnreadableInOneRoundIsOwed(t *testing.T) {
	r, _ := newArchivingRig(t)
	r.cutOff(0, wire.RoleSequencer) // so that the records of its new index stay unclaimed
	r.dropIndex(0)
	require.NoError(t, r.nodes[0].Start())
	r.Run(2 * time.Second)
	x, b := r.core(0).index, r.sent[0]
	l, err := x.locate(b.root)
	require.NoError(t, err)
	require.NotZero(t, l.At)

	both := &round{debts: []debt{{slot: b.slot, root: b.root}}, unread: []archived{{root: b.root, at: l.At}}}
	require.NoError(t, both.enter(x.begin()))
	l, err = x.locate(b.root)
	require.NoError(t, err)
	require.Equal(t, b.slot, l.Slot)
	owed, err := x.owes(b.root, l)
	require.NoError(t, err)
	require.True(t, owed)
	require.True(t, both.doubted)
}
