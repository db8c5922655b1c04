package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/wire"
)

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
