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

// A client that is told "not found" may pay again, so executors that are running the log anew must not cause that.
func TestFinalIDIsNeverNotFound(t *testing.T) {
	t.Parallel()
	for name, gatewayTrails := range map[string]bool{"executors trail": false, "the gateway trails too": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			trailing := map[wire.NodeID]bool{w.Network.Gateways().Nodes[1]: gatewayTrails}
			w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
				if _, slice := m.(*wire.ProvenSlice); slice && trailing[to.ID] {
					return nil
				}
				return m
			}
			s := w.sign(time.Minute, add(1))
			w.commits(time.Second, w.submit(0, s))
			for _, id := range w.Network.Executors(1).Nodes {
				trailing[id] = true
				w.Node(id).Wipe()
				require.NoError(t, w.Node(id).Start())
			}
			lookUp := func() (*gateway.LookupReply, *refusal.Error) {
				return ask(w, 1, func(g *gateway.Gateway, done func(*gateway.LookupReply, *refusal.Error)) {
					g.Lookup("", s.Header.ID(), 1, done)
				})
			}
			_, no := lookUp()
			require.Equal(t, refusal.Unavailable, no.Code)

			clear(trailing)
			found, no := lookUp()
			require.Nil(t, no)
			require.Equal(t, wire.Committed, found.Outcome.Outcome.Reason.Cause)
		})
	}
}

// Its executors have not heard of the empty slots since, among which is the one at which the gateway joined.
func TestARestartedGatewaySoonSaysThatAnIdleChainHasNoSuchID(t *testing.T) {
	w := newWorld(t)
	g := w.Node(w.Network.Gateways().Nodes[0])
	for range 5 {
		w.Run(700 * time.Millisecond)
		g.Kill()
		require.NoError(t, g.Start())
		w.awaitReady()
		var answer *refusal.Error
		w.on(0, func(g *gateway.Gateway) {
			g.Lookup("", wire.ID{1}, 2, func(_ *gateway.LookupReply, no *refusal.Error) { answer = no })
		})
		require.True(t, w.RunUntil(50*time.Millisecond, func() bool { return answer != nil }))
		require.Equal(t, refusal.NotFound, answer.Code)
	}
}
