package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
)

func TestASubmissionThatIsStillLeavingGetsItsAnswer(t *testing.T) {
	const memo, byteTime = 200_000, 125 * time.Microsecond
	for name, behaviours := range map[string][]behaviour{"one gateway": {commits}, "two": {commits, commits}} {
		run(t, name, func(t *testing.T) {
			gateways := newFakes(t, behaviours...)
			for _, g := range gateways {
				g.server.byteTime = byteTime
			}
			draft := client.Draft{Legs: []client.Leg{{Chain: "chain-1", Method: "pay", Memo: make([]byte, memo)}}}
			c := dial(t, gateways, client.Options{})
			s, err := client.Build(c.Network(), draft, client.GenerateKey())
			require.NoError(t, err)
			began := time.Now()
			mustCommit(t, c, s)
			require.Less(t, time.Since(began), memo*byteTime+2*time.Second)
			time.Sleep(time.Minute)
			var copies int64
			for _, g := range gateways {
				copies += g.received.Load()
			}
			require.EqualValues(t, 1, copies)
		})
	}
}

// A congested line has a long round trip, and so earns more patience than a short timeout has.
func TestAGatewayWithALongRoundTripLeavesTimeForAnother(t *testing.T) {
	for name, behaviours := range map[string][]behaviour{"the first": {swallows, commits}, "the second": {commits, swallows}} {
		run(t, name, func(t *testing.T) {
			gateways := newFakes(t, behaviours...)
			for _, g := range gateways {
				g.roundTrip = 150 * time.Millisecond
			}
			c := dial(t, gateways, client.Options{Timeout: 1500 * time.Millisecond})
			time.Sleep(5 * time.Second)
			mustCommit(t, c, build(t, "chain-1"))
		})
	}
}
