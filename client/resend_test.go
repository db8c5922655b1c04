package client_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestAFarGatewayIsSentBundlesFirstButBehindTheirSignersCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var arrived []client.ID
		gateways := newFakes(t, swallows, func(m *frame.Reply, tag uint64, s *wire.Submission) {
			arrived = append(arrived, s.Header.ID())
			commits(m, tag, s)
		})
		gateways[1].roundTrip = 30 * time.Millisecond
		c := dial(t, gateways, client.Options{AllGateways: true})
		settle()
		byBob, err := client.Build(network, client.Draft{Legs: []client.Leg{{Chain: "chain-1", Method: "call"}}}, bob)
		require.NoError(t, err)
		before, bundle, after := build(t, "chain-1"), build(t, "chain-1", "chain-3"), build(t, "chain-1")
		var all sync.WaitGroup
		for _, s := range []*client.Submission{byBob, before, bundle, after} {
			all.Add(1)
			require.NoError(t, c.Send(s, client.Watch{Final: func(*client.Outcome, error) { all.Done() }}, client.Via(0)))
		}
		settle()
		require.EqualValues(t, 4, gateways[0].received.Load())
		gateways[0].frozen.Store(true)
		all.Wait()
		require.Equal(t, []client.ID{before.ID(), bundle.ID(), byBob.ID(), after.ID()}, arrived)
		require.EqualValues(t, 4, gateways[1].resent.Load())
	})
}
