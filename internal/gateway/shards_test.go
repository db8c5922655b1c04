package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

func TestAnAuditAsksEveryStorageNodeAndWaitsForADeadOneOnlyOnce(t *testing.T) {
	w := newWorld(t)
	var place wire.Place
	var asked wire.MemberSet
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.ProvenSlice); ok && len(p.Slice.Batches) > 0 {
			place.Slot = p.Header.Slot
		} else if _, ok := m.(*wire.AskShards); ok && from.ID.Role == wire.RoleGateway {
			asked.Add(to.ID.Index)
		}
		return m
	}
	w.commits(time.Second, w.send(add(1)))
	audit := func() time.Duration {
		began := w.Elapsed()
		_, no := ask(w, 0, func(g *gateway.Gateway, done func(*gateway.FetchReply, *refusal.Error)) {
			g.FetchEveryShard("", place, nil, done)
		})
		require.Nil(t, no)
		return w.Elapsed() - began
	}
	audit()
	require.Equal(t, 4, asked.Count())

	w.Node(w.Network.Storage().Nodes[1]).Kill()
	audit()
	for range 200 {
		require.Less(t, audit(), 5*time.Millisecond)
	}
}
