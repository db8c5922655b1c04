package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/refusal"
)

// On starved cores slots are far apart, and saving is slow. The chain is then tried with little and looks prompt, so its burst grows.
func TestASlowLogLetsNoLongBacklogInForASlowChain(t *testing.T) {
	const gap = 50 * time.Millisecond // between slots
	// flood offers 1,000 calls a second to a chain that runs 240.
	flood := func(saving time.Duration) (longest time.Duration, inBurst, inWindow int) {
		m, s := newModel(1), &source{count: 50, refused: map[refusal.Code]int{}}
		m.view.Interval, m.latency, m.runs = gap, saving, 12
		c := m.gateways[0]
		for range 40 * time.Second / gap {
			for range s.count {
				m.offer(s)
			}
			m.now = m.now.Add(gap)
			m.nextSlot()
			inBurst, inWindow = max(inBurst, c.backlog.cost), max(inWindow, c.chains[1].window.held)
		}
		require.Positive(t, s.refused[refusal.ChainLagging])
		require.Greater(t, s.served, 40*240/2)
		return s.longestInAll, inBurst, inWindow
	}
	longest, _, _ := flood(slot)
	require.Less(t, longest, 1500*time.Millisecond, "beside a quick log")

	var broken error
	if longest, inBurst, inWindow := flood(900 * time.Millisecond); longest > 5*time.Second {
		broken = fmt.Errorf("a call that was taken waited %v, with up to %d in its burst and %d in the chain's window", longest, inBurst, inWindow)
	}
	knownbug.Shows(t, broken)
}
