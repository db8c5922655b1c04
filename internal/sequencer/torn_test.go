package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/consensus"
	"harborline.example/harborline/internal/testing/sim"
)

// A power cut can end the journal after any record. While a peer is down, the node then waits for the slots up to its floor, and
// the same cut may have taken their finalization from all the others.
func TestNoFloorIsJournaledBeforeItsFinalization(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	n := c.sequencers[0]
	n.Kill()
	c.Run(150 * ms)
	kill(c.sequencers[3])
	c.tamper = func(_, to *sim.Node, m wire.Message) wire.Message { // it hears of those slots only as history
		if views, ok := m.(*wire.Views); ok && to == n {
			views.Decisions, views.Blocks = nil, nil
		} else if _, ok := m.(*wire.Vote); ok && to == n {
			return nil
		}
		return m
	}
	c.start(n)
	c.Run(3 * time.Second)
	n.Kill()
	log, err := disklog.Open(n.Disk.FS, n.Disk.FS.PathJoin(sim.Dir, "journal"), disklog.Options{})
	require.NoError(t, err)
	defer log.Close()
	var proven wire.View
	require.NoError(t, log.Replay(0, func(e disklog.Entry) bool {
		var r consensus.Record
		require.NoError(t, codec.Decode(e.Data, &r))
		for _, d := range r.Decisions {
			if d.Ballot.Kind == wire.Finalize {
				proven = max(proven, d.Ballot.View)
			}
		}
		require.LessOrEqual(t, r.Floor, proven)
		return true
	}))
	require.NotZero(t, proven)
}
