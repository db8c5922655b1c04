package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestAGatewayPassesOnNothingThatWasSignedBeforeATakeback(t *testing.T) {
	w := newChanging(t)
	from, spans := w.status().Slot, 0
	askForSpan := func() {
		w.on(1, func(g *gateway.Gateway) {
			g.Span(gateway.SpanRequest{Chain: 1, From: from}, func(_ *gateway.SpanReply, no *refusal.Error) {
				require.Nil(t, no)
				spans++
			})
		})
	}
	askForSpan() // so that the gateway keeps live spans
	w.Run(200 * time.Millisecond)
	told := w.await(time.Second, w.send(add(1)))
	from, spans = told.Outcomes[0].Attestation.Statement.Slot, 0

	usual := w.Filter
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if from.ID.Role == wire.RoleSequencer && to.ID.Role == wire.RoleExecutor {
			return nil
		}
		return usual(from, to, m)
	}
	_, no := w.propose(wire.Change{Revision: 1, Checkpoint: &wire.Checkpoint{Chain: 1, NewResults: true}},
		admin, w.Node(w.Network.Executors(1).Nodes[0]).Key)
	require.Nil(t, no)
	w.Run(100 * time.Millisecond)
	askForSpan()
	_, no = w.lookUpOn(1, told.ID)
	require.Zero(t, spans)
	require.NotNil(t, no)
	require.Equal(t, refusal.Unavailable, no.Code)

	w.Filter = usual
	for _, id := range w.Network.Executors(1).Nodes {
		w.Node(id).Kill()
		w.Node(id).Network = w.Network.Clone()
		require.NoError(t, w.Node(id).Start())
	}
	require.True(t, w.RunUntil(20*time.Second, func() bool { return spans == 1 }))
	found, no := w.lookUpOn(1, told.ID)
	require.Nil(t, no)
	require.NotNil(t, found.Outcome)
}

// Its cursors would not name the takeback, so they would outlast a recovery that loses it.
func TestAGatewayThatHasMissedATakebackGetsNoResultsFromAfterIt(t *testing.T) {
	w := newChanging(t)
	from, answers := w.await(time.Second, w.send(add(1))).Outcomes[0].Attestation.Statement.Slot, 0
	w.Run(200 * time.Millisecond)
	usual := w.Filter
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if from.ID.Role != wire.RoleExecutor && to.ID.Role == wire.RoleGateway && to.ID.Index == 1 {
			return nil
		}
		return usual(from, to, m)
	}
	_, no := w.propose(wire.Change{Revision: 1, Checkpoint: &wire.Checkpoint{Chain: 1, NewResults: true}},
		admin, w.Node(w.Network.Executors(1).Nodes[0]).Key)
	require.Nil(t, no)
	w.Run(time.Second)
	askForOutcomes := func() {
		w.on(1, func(g *gateway.Gateway) {
			count := func(no *refusal.Error) {
				if no == nil {
					answers++
				}
			}
			g.Span(gateway.SpanRequest{Chain: 1, From: from}, func(_ *gateway.SpanReply, no *refusal.Error) { count(no) })
			g.Listing("", 1, wire.Selection{Limit: 10}, func(_ *gateway.ListingReply, no *refusal.Error) { count(no) })
		})
		w.Run(5 * time.Second)
	}
	askForOutcomes()
	require.Zero(t, answers)

	w.Filter = usual
	w.Run(10 * time.Second)
	answers = 0
	askForOutcomes()
	require.Equal(t, 2, answers)
}
