package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// Replicas that fetch such a section find it invalid, so one that has the push must not run it.
func TestPushWithTheRootOfAnotherCodingIsNotTheSection(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if to.ID.Role == wire.RoleStorage {
			return nil
		}
		return m
	}
	section := w.pay(1).AppendEntry(nil, 0)
	header := &wire.BatchHeader{Coding: w.Network.CodingFor(0)}
	dispersal.Seal(header, []dispersal.Section{{Chain: 1, Data: section}})
	w.gateway(0).Send(wire.NewPush(header.Sections[0], 1, section), w.Network.Executors(1).Nodes...)
	header.Coding.Shards--
	w.log.order(header)
	w.Run(time.Second)
	require.Empty(t, w.outcomes)
	require.Zero(t, w.metric(w.executor(1, 0), "sections_pushed_total"))
}
