package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stutter is run for a log that stands for so long before each few slots. It reports whether the gateway ever counted as overloaded.
func (m *model) stutter(d, stands time.Duration, s *source) (overloaded bool) {
	m.run(0, s)
	for end := m.now.Add(d); m.now.Before(end); {
		for range stands / slot {
			for range s.count {
				m.offer(s)
			}
			m.now = m.now.Add(slot)
			m.gateways[0].EndTurn(m.now)
		}
		for range 3 {
			overloaded = overloaded || m.gateways[0].Overloaded(m.now)
			m.step(slot, s)
		}
	}
	return overloaded
}

func TestAMachineThatABareQuorumWaitsForGetsNothingRefused(t *testing.T) {
	for _, stands := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond, 700 * time.Millisecond} {
		m, s := newModel(1), &source{count: 200, bytes: 1500} // half of the peak
		m.view.BareQuorum = true
		m.run(2*time.Second, s)
		m.latency = stands // storage waits for that machine too
		m.stutter(10*time.Second, stands, s)
		require.Empty(t, s.refused, stands)
		require.Less(t, s.longestInAll, 4*stands)
		require.False(t, m.stutter(3*time.Second, stands, s), "reads would be refused")
	}
}

func TestABareQuorumLetsNoFloodQueueLonger(t *testing.T) {
	m, flood := newModel(1), &source{count: 1000}
	m.view.BareQuorum, m.saves = true, 400
	m.stutter(2*time.Second, 700*time.Millisecond, flood)
	m.run(6*time.Second, flood)
	m.run(4*time.Second, flood)
	require.Equal(t, 400*4*time.Second/slot, time.Duration(flood.served))
	require.Less(t, flood.longest, 300*time.Millisecond+slot)
}
