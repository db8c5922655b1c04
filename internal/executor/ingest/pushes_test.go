package ingest

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestPushesOfManyGatewaysAreCheckedAheadTogether(t *testing.T) {
	in := &Inbox{pushes: newPushes(metric.Of(prometheus.NewRegistry(), "executor")), checker: checker{grain: usualGrain}}
	for gateway, started := range []int{0, 0, 3, 3, 3, 6, 6} {
		push := &wire.Push{Root: sig.Hash{1}, Entries: cheapGroup/3 + 1, Section: make([]byte, 4096)}
		from := wire.NodeID{Role: wire.RoleGateway, Index: uint8(gateway)}
		in.pushes.add(from, pushName{root: push.Root, length: 4096, gateway: from.Index}, push, time.Time{})
		in.checkAhead(Thrifty)
		require.Len(t, in.checker.waiting, started)
	}
	in.checkAhead(Eager)
	require.Len(t, in.checker.waiting, 7)
}
