package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
)

// Three storage nodes may lie, or be in a region that is lost.
func TestAGatewayShedsOnlyIfEveryQuorumOfStorageIsBehindAFullLine(t *testing.T) {
	t.Parallel()
	for congested, sheds := range map[uint8]bool{3: false, 4: true} {
		t.Run(fmt.Sprint(congested), func(t *testing.T) {
			w := newRegions(t)
			w.Node(w.Network.Gateways().Nodes[0]).Congested = func(peer wire.NodeID) bool { return peer.Index < congested }
			attempts := w.stream(time.Second, 4*time.Millisecond, add(1))
			w.Run(time.Second)
			refused := func(a *attempt) bool { return a.last().Stage == gateway.Refused }
			require.Equal(t, sheds, slices.ContainsFunc(attempts, refused))
			served := slices.DeleteFunc(attempts, refused)
			require.NotEmpty(t, served)
			w.commits(time.Second, served...)
		})
	}
}
