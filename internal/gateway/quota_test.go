package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// The flood is large or small, and at the customer's gateway or another.
func TestOneCallerDoesNotTakeAChainsWholeQuota(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ via, bytes, count int }{{0, 250_000, 1}, {1, 250_000, 1}, {0, 10_000, 5}, {1, 10_000, 5}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w := newWorld(t, func(g *wire.Genesis) { g.Chains[0].Quota = 1_000_000 })
			var flood, customer []*attempt
			for range 100 {
				for w.caller = "flood"; len(flood) <= c.count*len(customer); {
					flood = append(flood, w.submit(c.via, w.sign(time.Minute, call{1, "add", c.bytes})))
				}
				w.caller = "customer"
				customer = append(customer, w.send(call{1, "add", 1000}))
				w.Run(25 * time.Millisecond)
			}
			require.Less(t, w.longestWait(customer), 100*time.Millisecond)
			served, refused := split(flood)
			require.Equal(t, refusal.OverQuota, refused[0].Code)
			require.InEpsilon(t, 3_400_000, len(served)*c.bytes, 0.1, "the flood gets what is left")
		})
	}
}

// A gateway that has restarted knows of no debt, and the sequencers would hold up its lane with every chain in it.
func TestRaisingAQuotaEndsTheDebtOfTheOldOne(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"at a gateway that saw the debt": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			w := newChanging(t)
			setQuota := func(quota uint64) {
				chain := *w.Network.Chain(1)
				chain.Quota = quota
				_, no := w.propose(wire.Change{Revision: w.Network.Revision(1) + 1, Chain: chain}, admin)
				require.Nil(t, no)
				w.Run(100 * time.Millisecond)
			}
			setQuota(1000)
			w.commits(time.Second, w.send(call{1, "add", 200_000}))
			setQuota(100 << 20)
			if restart {
				gateway := w.Node(w.Network.Gateways().Nodes[0])
				gateway.Crash()
				require.NoError(t, gateway.Start())
				w.Run(time.Second)
			}
			w.commits(time.Second, w.send(add(1)), w.send(add(2)))
		})
	}
}

// The first call of the flood is sealed while the newest slot is the one that lowered the quota.
func TestALoweredQuotaBindsTheCallThatFollowsItAtOnce(t *testing.T) {
	w := newChanging(t)
	chain := *w.Network.Chain(1)
	chain.Quota = 100_000
	change := &wire.SignedChange{Change: wire.Change{Revision: 1, Expiry: wire.TimeOf(sim.Epoch.Add(time.Hour)), Chain: chain}}
	change.Approve(w.Network, admin)
	w.on(0, func(g *gateway.Gateway) { g.Change("", change, func(wire.Slot, *refusal.Error) {}) })
	require.True(t, w.RunUntil(time.Second, func() bool {
		slot := w.Network.Admitted(&change.Change)
		return slot != 0 && w.metric("slot") >= float64(slot)
	}))
	var flood []*attempt
	for range 20 { // the first call's debt needs half a second to fall to where a newcomer may add to it
		flood = append(flood, w.send(call{1, "add", 200_000}))
		w.Run(20 * time.Millisecond)
	}
	w.Run(3 * time.Second)
	served, _ := split(flood)
	require.Len(t, served, 1)
}
