package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
)

// streamsOf counts each gateway's open streams, once the client has had time to close those that it does not need.
func streamsOf(gateways []*fakeGateway) (open []int64) {
	time.Sleep(3 * time.Second)
	for _, g := range gateways {
		open = append(open, g.streams.Load())
	}
	return open
}

func TestAClientKeepsOneStreamUnlessItIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commits, commits)
		c := dial(t, gateways, client.Options{})
		require.ElementsMatch(t, []int64{0, 1}, streamsOf(gateways))
		for _, chain := range []string{"chain-2", "chain-1", "chain-3"} {
			mustCommit(t, c, build(t, chain))
		}
		require.Equal(t, []int64{0, 1}, streamsOf(gateways))
		require.Zero(t, gateways[0].received.Load())

		require.NoError(t, sendAll(t, c, 100, "chain-2")())
		require.Equal(t, []int64{1, 1}, streamsOf(gateways))
		mustCommit(t, c, build(t, "chain-1"))
		require.EqualValues(t, 1, gateways[0].received.Load())
		time.Sleep(time.Minute)
		require.Equal(t, []int64{0, 1}, streamsOf(gateways))
	})
}

func TestALightClientStaysAtTheGatewayThatItTurnedTo(t *testing.T) {
	for name, trouble := range map[string]func(*fakeGateway){
		"frozen":      func(g *fakeGateway) { g.frozen.Store(true) },
		"dead":        func(g *fakeGateway) { g.server.kill() },
		"unavailable": func(g *fakeGateway) { g.set(refuses(client.CodeUnavailable, time.Second)) },
		"swallowing":  func(g *fakeGateway) { g.set(swallows) },
	} {
		run(t, name, func(t *testing.T) {
			gateways := newFakes(t, commits, commits)
			c := dial(t, gateways, client.Options{})
			mustCommit(t, c, build(t, "chain-1"))
			require.Equal(t, []int64{1, 0}, streamsOf(gateways))
			trouble(gateways[0])
			began := time.Now()
			for range 10 {
				mustCommit(t, c, build(t, "chain-1"))
			}
			require.Less(t, time.Since(began), 500*time.Millisecond)
			gateways[0].frozen.Store(false)
			require.Equal(t, []int64{0, 1}, streamsOf(gateways))
		})
	}
}

func TestALightClientFindsANearGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commits, commits)
		gateways[0].roundTrip = 80 * time.Millisecond
		c := dial(t, gateways, client.Options{})
		mustCommit(t, c, build(t, "chain-1"))
		require.Equal(t, []int64{0, 1}, streamsOf(gateways))
		require.Equal(t, 1, c.UsualGateway(build(t, "chain-1")))
	})
}
