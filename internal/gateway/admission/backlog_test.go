package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/testing/knownbug"

	"harborline.example/harborline/internal/protocol/wire"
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

// takenWhileShed offers 1,000 calls a second behind a log that takes a second to save. After 3 s the log is quick, and the chain
// goes from so many calls in a slot to 12, which is 250 a second. It returns the share taken in the 4 s after the first refusal.
func takenWhileShed(firstRuns int) float64 {
	const gap, slots = 48 * time.Millisecond, 83
	m, s := newModel(1), &source{count: 48, refused: map[refusal.Code]int{}}
	m.view.Interval, m.latency, m.runs = gap, time.Second, firstRuns
	began := m.now
	step := func() {
		if m.now.Sub(began) > 3*time.Second {
			m.latency, m.runs = gap, 12
		}
		m.step(gap, s)
	}
	for len(s.refused) == 0 {
		step()
	}
	clear(s.refused)
	for range slots {
		step()
	}
	refused := 0
	for _, count := range s.refused {
		refused += count
	}
	return 1 - float64(refused)/float64(slots*s.count)
}

func TestAChainTakesNewCallsWhileItsFirstBacklogDrains(t *testing.T) {
	for _, firstRuns := range []int{12, 18, 24} {
		assert.Greater(t, takenWhileShed(firstRuns), 1.0/16, "a quarter of what it runs, after %d in a slot", firstRuns)
	}
}

// What is on its way to the log cannot be called back, and gets the chain flagged.
func TestAChainThatSlowsToAQuarterBehindASlowLogTakesNewCalls(t *testing.T) {
	var broken error
	if share := takenWhileShed(48); share <= 1.0/16 {
		broken = fmt.Errorf("%.0f%% of new calls were taken", 100*max(share, 0))
	}
	knownbug.Shows(t, broken)
}

// besideClumps floods a chain whose executors answer for many slots in quick succession, and are then silent for so many.
func besideClumps(silent, clumps int) (neighbour *source) {
	m, flood, neighbour := newModel(1), &source{count: 500}, &source{count: 3, caller: 1}
	m.runs = 100
	m.run(2*time.Second, flood, neighbour)
	for i := range clumps * (silent + 3) {
		if m.runs = 0; i%(silent+3) >= silent {
			m.runs = 100 * (silent + 3) / 3
		}
		m.step(slot, flood, neighbour)
	}
	return neighbour
}

func TestAFloodedChainThatAnswersInClumpsRefusesNoNeighbour(t *testing.T) {
	for _, silent := range []int{12, 16, 20} {
		neighbour := besideClumps(silent, 20)
		assert.Empty(t, neighbour.refused, "silent for %d slots", silent)
		assert.Less(t, neighbour.longestInAll, time.Second, "silent for %d slots", silent)
	}
}

func TestAFloodedChainIsNotStoppedForOneLongSlot(t *testing.T) {
	require.Empty(t, besideClumps(35, 1).refused)
}

// All that is taken during the stall reaches the chain at once.
func TestASlowLogOpensNoChainsWindowToSecondsOfWork(t *testing.T) {
	m, s := newModel(1), &source{count: 16}
	m.latency, m.runs = 900*time.Millisecond, 10
	for range 3 * perSecond {
		m.run(slot, s)
		if w := &m.gateways[0].chains[1].window; !w.saturated {
			require.Less(t, w.limit, m.runs*perSecond*5/4)
		}
	}
}

func TestAShortStopGetsNothingRefusedAtAnyRate(t *testing.T) {
	for _, perSlot := range []int{1, 5, 20, 100, 400} {
		m, s := newModel(1), &source{count: perSlot}
		m.runs = 4 * perSlot
		m.run(5*time.Second, s)
		for _, stop := range []wire.Slot{30, 50, m.params.ReportAge - 2*m.params.Heartbeat} {
			m.runs = 0
			m.run(time.Duration(stop)*slot, s)
			require.Empty(t, s.refused, "%d a slot, in a stop of %d slots", perSlot, stop)
			m.runs = 4 * perSlot
			m.run(5*time.Second, s)
			require.Empty(t, s.refused, "%d a slot, after a stop of %d slots", perSlot, stop)
		}
	}
}

func TestNoMoreGoesAheadForAStoppedChainThanItWouldHaveRun(t *testing.T) {
	m, s := newModel(1), &source{count: 20}
	m.run(5*time.Second, s)
	m.runs, s.count = 0, 2000
	m.run(40*slot, s)
	require.InEpsilon(t, 20*int(m.params.ReportAge), m.gateways[0].chains[1].shortStopWork(), 0.25)
}

// A chain's first window is more than so slow a chain runs before the log flags it.
func TestTheStartOfAFloodGetsNoNeighbourOfAStarvedChainRefused(t *testing.T) {
	m, neighbour := newModel(1), &source{count: 1, caller: 1}
	m.runs = 2
	m.run(time.Second, neighbour)
	flood := &source{count: 40, refused: map[refusal.Code]int{}}
	c, flagged := m.gateways[0], 0
	for i := range 5 * perSecond {
		if neighbour.count = 0; i%8 == 0 {
			neighbour.count = 1
		}
		if m.step(slot, flood, neighbour); c.Health(1).Flagged {
			flagged++
			require.NotNil(t, c.Stop(1, true), "a bundle would only abort")
		}
	}
	require.Empty(t, neighbour.refused)
	require.Less(t, neighbour.longestInAll, 3*time.Second)
	require.Positive(t, flagged)
	require.Less(t, flagged, perSecond*3/2, "the flood does not keep the chain flagged")
}

// The flag that the log gives a starved chain at the start of a flood aborts bundles.
func TestTheStartOfAFloodGetsNoBundleOnAStarvedChainRefused(t *testing.T) {
	m, flood := newModel(1), &source{count: 40}
	m.runs = 2
	var broken error
	for i := 0; i < 5*perSecond && broken == nil; i++ {
		m.run(slot, flood)
		if no := m.gateways[0].Stop(1, true); no != nil {
			broken = fmt.Errorf("another caller's would get: %w", no)
		}
	}
	knownbug.Shows(t, broken)
}

func TestAFlaggedChainThatStandsStillGetsNoTransactions(t *testing.T) {
	m, s := newModel(1), &source{count: 40}
	m.runs = 2
	c := m.gateways[0]
	for !c.Health(1).Flagged {
		m.run(slot, s)
	}
	require.Nil(t, c.Stop(1, false))
	m.runs = 0
	m.run(time.Second, s)
	require.Equal(t, refusal.ChainLagging, c.Stop(1, false).Code)
	require.Zero(t, c.backlog.cost)
}
