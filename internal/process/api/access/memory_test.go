package access

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/refusal"
)

func TestGreedyCallersLeaveMemoryForALightOne(t *testing.T) {
	limited := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "limited"}, []string{"limit"})
	g := New(Settings{}, Room{}, prometheus.NewRegistry(), limited)
	var leases []*Lease
	for range 32 {
		lease, taken := g.Internal("greedy").Lease(), 0
		for lease.Take(1<<20) == nil {
			taken += 1 << 20
		}
		require.Less(t, taken, MemoryBytes/2)
		leases = append(leases, lease)
	}
	light := g.Internal("light").Lease()
	require.Nil(t, light.Take(lightBytes))
	require.Equal(t, refusal.OverQuota, light.Take(1).Code)
	require.Equal(t, refusal.TooLarge, light.Take(mostAtOnce+1).Code)
	for _, lease := range leases {
		lease.Close()
		lease.Free(1 << 20)
		require.NotNil(t, lease.Take(1))
	}
	require.Equal(t, lightBytes, g.memory.used)
	require.Nil(t, light.Take(mostAtOnce))
}
