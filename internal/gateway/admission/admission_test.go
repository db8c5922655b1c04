package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// plant is a chain that works through its slots at a fixed rate, and the log between it and the controller.
type plant struct {
	*Chain
	slot     wire.Slot
	offered  float64 // bytes a slot
	capacity float64

	left    map[wire.Slot]float64 // work not done yet
	reached wire.Slot
	reports map[wire.Slot]wire.Slot // by the slot that holds them
}

const orderSlots, admitSlots = 3, 2

func newPlant(capacity float64) *plant {
	return &plant{
		Chain: NewChain(wire.DefaultParams()), offered: 100_000, capacity: capacity,
		left: map[wire.Slot]float64{}, reports: map[wire.Slot]wire.Slot{},
	}
}

type summary struct {
	done, leastShed, mostShed float64
	mostLag                   wire.Slot
}

func (p *plant) run(slots int) summary {
	s := summary{leastShed: 1}
	for range slots {
		p.slot++
		if bytes := uint32(p.left[p.slot]); bytes > 0 {
			p.Ordered(p.slot, bytes)
		}
		if covered, ok := p.reports[p.slot]; ok && p.slot-covered <= p.params.ReportAge {
			p.Reported(p.slot, covered)
		}
		flagged := len(p.work) > 0 && p.slot-p.work[0].slot > p.params.ReportAge
		p.Advance(p.slot, wire.Time(p.slot)*wire.Time(p.params.SlotMicros), flagged)
		p.left[p.slot+orderSlots] = p.offered * (1 - p.Shed())
		s.done += p.execute() / float64(slots)
		s.leastShed, s.mostShed = min(s.leastShed, p.Shed()), max(s.mostShed, p.Shed())
		s.mostLag = max(s.mostLag, p.Lag())
	}
	return s
}

func (p *plant) execute() float64 {
	budget := p.capacity
	for budget > 0 && p.reached < p.slot {
		next := p.reached + 1
		spent := min(budget, p.left[next])
		if budget, p.left[next] = budget-spent, p.left[next]-spent; p.left[next] > 0 {
			break
		}
		if p.reached = next; next%p.params.Heartbeat == 0 {
			p.reports[p.slot+admitSlots] = next
		}
	}
	return p.capacity - budget
}

func TestSlowChainCarriesWhatItCanWithoutFlapping(t *testing.T) {
	for _, share := range []float64{0.9, 0.6, 0.4, 0.2, 0.1, 0.05} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			p := newPlant(300_000)
			require.Zero(t, p.run(300).mostShed)
			p.capacity = share * p.offered
			p.run(int(40/(1-share)+40/share) + 150) // a lag of 40 slots has to build up, and then to drain
			s := p.run(2000)
			t.Logf("%+v", s)
			require.Greater(t, s.done, 0.97*p.capacity)
			require.Less(t, s.mostLag, p.params.ReportAge*3/4)
			require.InDelta(t, 1-share, s.leastShed, 0.15)
			require.InDelta(t, 1-share, s.mostShed, 0.15)

			p.capacity = 300_000
			p.run(120)
			require.Zero(t, p.run(100).mostShed)
		})
	}
}

func TestCutOffChainIsRefusedSoonAndServedAgainSoon(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPlant(300_000)
		p.run(rapid.IntRange(100, 120).Draw(t, "before"))
		p.capacity = 0
		p.run(40)
		require.Equal(t, 1.0, p.run(rapid.IntRange(1, 1500).Draw(t, "outage")).leastShed)
		require.LessOrEqual(t, len(p.work), int(p.params.ReportAge)+1)
		p.capacity = 300_000
		p.run(100)
		require.Zero(t, p.run(100).mostShed)
	})
}

func TestBriefPauseOfAChainShedsNothing(t *testing.T) {
	for phase := range 10 {
		p := newPlant(300_000)
		p.run(100 + phase)
		p.capacity = 0
		require.Zero(t, p.run(int(harmlessPause/p.params.SlotInterval())).mostShed)
		p.capacity = 300_000
		require.Zero(t, p.run(200).mostShed)
	}
}

// pipe is a first-come first-served path to the log with a fixed rate, behind a Window.
type pipe struct {
	Window
	now     time.Time
	queue   []time.Time
	latency time.Duration
}

// run offers and serves so many submissions every 10 ms.
func (p *pipe) run(d time.Duration, offered, capacity int) (saved, refused int, longest time.Duration) {
	const step = 10 * time.Millisecond
	for range d / step {
		p.now = p.now.Add(step)
		taken := min(offered, max(p.Limit()-len(p.queue), 0))
		if p.Stalled() {
			taken = 0
		}
		for range taken {
			p.queue = append(p.queue, p.now)
		}
		n := 0
		for n < min(capacity, len(p.queue)) && p.now.Sub(p.queue[n]) >= p.latency {
			n++
		}
		if n > 0 {
			longest = max(longest, p.now.Sub(p.queue[0]))
			p.Passed(p.now, n, p.now.Sub(p.queue[0]))
			p.queue = p.queue[n:]
		}
		saved, refused = saved+n, refused+offered-taken
		p.Advance(p.now, len(p.queue), taken < offered)
	}
	return saved, refused, longest
}

func warmPipe() *pipe {
	p := &pipe{now: time.Unix(1e9, 0), latency: 20 * time.Millisecond}
	p.run(time.Second, 100, 400)
	return p
}

func TestOverloadKeepsGoodputAndShortWaits(t *testing.T) {
	p := warmPipe()
	p.run(4*time.Second, 1000, 400)
	saved, _, longest := p.run(70*time.Second, 1000, 400)
	require.Equal(t, 400*7000, saved)
	require.Less(t, longest, 300*time.Millisecond)

	p.run(2*time.Second, 100, 400)
	require.False(t, p.Congested())
}

func TestAFloodBuildsNoLongQueueBeforeTheWindowNarrows(t *testing.T) {
	p := warmPipe()
	saved, _, longest := p.run(4*time.Second, 1000, 300)
	require.Greater(t, saved, 300*395)
	require.Less(t, longest, 450*time.Millisecond)
}

func TestDelayThatIsNoQueueCostsNoGoodput(t *testing.T) {
	p := warmPipe()
	p.latency = 250 * time.Millisecond // as on a machine with no core to spare
	p.run(4*time.Second, 1000, 400)
	saved, _, _ := p.run(10*time.Second, 1000, 400)
	require.Equal(t, 400*1000, saved)
}

func TestHiccupRefusesNothingButAnOutageDoes(t *testing.T) {
	p := warmPipe()
	_, during, _ := p.run(250*time.Millisecond, 100, 0)
	_, after, _ := p.run(time.Second, 100, 400)
	require.Zero(t, during+after)

	p.run(1200*time.Millisecond, 100, 0)
	require.True(t, p.Stalled())
	p.run(10*time.Second, 100, 0)
	p.run(time.Second, 100, 400)
	_, refused, _ := p.run(time.Second, 100, 400)
	require.Zero(t, refused)
}

func TestOnlyAFloodingSenderIsGreedy(t *testing.T) {
	s := NewSenders(2, 0x9e3779b97f4a7c15)
	claim := func(sender byte, chain wire.ChainID) Claim { return s.Claim(&sig.PublicKey{sender, 7}, chain, 200) }
	for range 1000 {
		s.Hold(claim(0, 1))
	}
	for sender := range byte(200) {
		s.Hold(claim(sender+1, 1))
		require.False(t, s.Greedy(claim(sender+1, 1), strainedAllowance))
	}
	require.True(t, s.Greedy(claim(0, 1), strainedAllowance))
	require.False(t, s.Greedy(claim(0, 2), strainedAllowance))
	for range 900 {
		s.Release(claim(0, 1))
	}
	require.False(t, s.Greedy(claim(0, 1), strainedAllowance))
}

func TestNoSenderTakesAFloodsBlame(t *testing.T) {
	s, keys := NewSenders(1, 0x9e3779b97f4a7c15), rand.NewChaCha8([32]byte{})
	claim := func(bytes int) Claim {
		var key sig.PublicKey
		_, _ = keys.Read(key[:])
		return s.Claim(&key, 1, bytes)
	}
	flood := claim(1 << 20)
	s.Hold(flood)
	require.True(t, s.Greedy(flood, strainedAllowance))
	for range 200_000 {
		require.False(t, s.Greedy(claim(200), strainedAllowance))
	}
}

func TestAnAllowanceFollowsWhatItsChainHasToSpare(t *testing.T) {
	var a Allowance
	now := time.Unix(1, 0)
	after := func(d time.Duration, strained bool, spare float64) int {
		now = now.Add(d)
		a.Advance(now, strained, spare)
		return int(a.Weight())
	}
	require.Zero(t, after(time.Second, false, -1), "lag alone sets no limit")
	require.Equal(t, strainedAllowance, after(time.Second, true, -1))
	require.Equal(t, leastAllowance, after(time.Hour, true, -1))
	require.Equal(t, strainedAllowance, after(time.Hour, true, 1))
	require.Equal(t, strainedAllowance, after(time.Hour, false, 0))
	require.Equal(t, strainedAllowance, after(-time.Hour, false, -1), "the clock was set back")
	require.Equal(t, 2*strainedAllowance, after(doublesIn, false, 1))
	require.Zero(t, after(time.Hour, false, 1))
}
