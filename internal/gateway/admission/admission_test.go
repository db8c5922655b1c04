package admission

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const (
	slot      = 16 * time.Millisecond
	perSecond = int(time.Second / slot)
	plenty    = 1 << 30
)

// model is some gateways in front of a log and of chain 1. Both serve in order of arrival, at a fixed rate.
type model struct {
	params   wire.Params
	now      time.Time
	view     view.View
	gateways []*Control

	saves, runs int           // in a slot
	latency     time.Duration // of saving, without a queue
	unsaved     []job
	saved       []job
	ran         wire.Slot
	reportedAt  wire.Slot
	reported    wire.Slot
	keys        uint64
	release     func(submission any, no *refusal.Error)
}

type job struct {
	from             *source
	claims           []Claim
	offered, arrived time.Time
	slot             wire.Slot
}

// source offers transactions in each slot.
type source struct {
	count, gateway, bytes int
	caller                Caller
	key                   uint64 // zero for a new one each time

	served       int
	longest      time.Duration // from its admission
	longestInAll time.Duration // with the wait before that
	refused      map[refusal.Code]int
}

func newModel(gateways int) *model {
	n := sim.NewNetwork(sim.SmallShape, func(g *wire.Genesis) {
		g.Params, g.Chains[0].Quota, g.Gateways[0].Quota = wire.DefaultParams(), 1<<40, 1<<40
	})
	m := &model{params: n.Params, now: time.Unix(1e9, 0), saves: plenty, runs: plenty, latency: slot}
	m.view.Interval, m.release = slot, m.admit
	for range gateways {
		m.gateways = append(m.gateways, New(n, 0, &m.view))
	}
	return m
}

// run starts the sources' counts afresh.
func (m *model) run(d time.Duration, sources ...*source) {
	for _, s := range sources {
		s.served, s.longest, s.longestInAll, s.refused = 0, 0, 0, map[refusal.Code]int{}
	}
	for range d / slot {
		m.step(slot, sources...)
	}
}

// step has the sources offer once, and the next slot come after a gap.
func (m *model) step(gap time.Duration, sources ...*source) {
	for _, s := range sources {
		for range s.count {
			m.offer(s)
		}
	}
	m.now = m.now.Add(gap)
	m.nextSlot()
}

func (m *model) offer(s *source) {
	var key sig.PublicKey
	if binary.LittleEndian.PutUint64(key[8:], s.key); s.key == 0 {
		m.keys++
		binary.LittleEndian.PutUint64(key[:], m.keys)
	}
	c, claims := m.gateways[s.gateway], []Claim{NewClaim(s.caller, &key, 1, s.bytes)}
	no := c.Stalled(m.now)
	if no == nil {
		no = c.MayEnter(s.caller, s.bytes, legsOn(1))
	}
	if no == nil {
		no = c.Stop(1, false)
	}
	var waiter *Waiter
	j := job{from: s, claims: claims, offered: m.now}
	if no == nil {
		waiter, no = c.Wait(j, claims, m.now)
	}
	if waiter == nil {
		m.admit(j, no)
	}
}

func (m *model) admit(submission any, no *refusal.Error) {
	j := submission.(job)
	if no = cmp.Or(no, m.gateways[j.from.gateway].Stop(1, false)); no != nil {
		j.from.refused[no.Code]++
		return
	}
	m.gateways[j.from.gateway].Admit(j.claims, m.now)
	j.arrived = m.now
	m.unsaved = append(m.unsaved, j)
}

// answered is the last slot that the chain has wholly run, when it has just run a job.
func (m *model) answered(j job) wire.Slot {
	if len(m.saved) > 0 && m.saved[0].slot == j.slot {
		return j.slot - 1
	}
	return j.slot
}

func (m *model) nextSlot() {
	for i := 0; i < m.runs && len(m.saved) > 0; i++ {
		j := m.saved[0]
		m.saved = m.saved[1:]
		for _, c := range m.gateways {
			c.Answered(1, m.answered(j), m.now)
		}
		j.from.served, j.from.longest = j.from.served+1, max(j.from.longest, m.now.Sub(j.arrived))
		j.from.longestInAll = max(j.from.longestInAll, m.now.Sub(j.offered))
	}
	if m.ran = m.view.Header.Slot; len(m.saved) > 0 {
		m.ran = m.saved[0].slot - 1
	}
	p := &wire.ProvenSlice{Header: wire.BlockHeader{Slot: m.view.Header.Slot + 1, Time: wire.TimeOf(m.now)}}
	m.view.Header = p.Header
	for i := 0; i < m.saves && len(m.unsaved) > 0 && m.now.Sub(m.unsaved[0].arrived) >= m.latency; i++ {
		j := m.unsaved[0]
		j.slot = p.Header.Slot
		m.unsaved, m.saved = m.unsaved[1:], append(m.saved, j)
		m.gateways[j.from.gateway].Saved(j.claims, j.arrived, m.now)
		if i == 0 {
			p.Slice.Batches = []wire.OrderedBatch{{Header: wire.BatchHeader{Sections: []wire.SectionRef{{Chain: 1}}}}}
		}
	}
	if m.runs > 0 && m.ran > m.reported && p.Header.Slot >= m.reportedAt+m.params.Heartbeat {
		m.reported, m.reportedAt = m.ran, p.Header.Slot
		p.Slice.Reports = []wire.Report{{Chain: 1, Slot: m.ran}}
	}
	if m.gateways[0].Health(1).Lag >= m.params.ReportAge {
		p.Header.Lagging = []wire.ChainID{1}
	}
	for _, c := range m.gateways {
		c.Observe(p, m.now)
		c.Release(m.now, m.release)
		c.EndTurn(m.now)
	}
}

func TestOverloadKeepsGoodputAndShortWaits(t *testing.T) {
	for latency, firstWait := range map[time.Duration]time.Duration{
		slot:                   450*time.Millisecond + slot,
		240 * time.Millisecond: 750 * time.Millisecond, // as on a machine with no core to spare
	} {
		m := newModel(1)
		m.saves, m.latency = 400, latency
		flood := &source{count: 1000}
		m.run(4*time.Second, flood)
		require.Less(t, flood.longest, firstWait, "before the window has narrowed, since a flood begins as a burst")
		m.run(16*time.Second, flood)
		require.Equal(t, 400*1000, flood.served)
		require.Less(t, flood.longest, 300*time.Millisecond+slot, "to be saved, and a slot to run")

		m.run(2*time.Second, &source{count: 100})
		require.False(t, m.gateways[0].Overloaded(m.now))
	}
}

func TestABurstIsAbsorbed(t *testing.T) {
	const peak = 100 // 6,250 a second at each gateway
	for name, warm := range map[string]time.Duration{"from idle": 0, "from peak": 2 * time.Second} {
		for _, slow := range []string{"log", "chain"} {
			m := newModel(1)
			if slow == "log" {
				m.saves = 5 * peak / 2
			} else {
				m.runs = 5 * peak / 2
			}
			m.run(warm, &source{count: peak, bytes: 2100})
			burst, after := &source{count: 3 * peak, bytes: 2100}, &source{count: peak, bytes: 2100}
			m.run(2*time.Second, burst)
			m.run(time.Second, after)
			require.Empty(t, burst.refused, "%s, with a slow %s", name, slow)
			require.Empty(t, after.refused)
		}
	}
}

func TestHiccupRefusesNothingButAnOutageDoes(t *testing.T) {
	m, s := newModel(1), &source{count: 100}
	for _, step := range []struct {
		saves, runs int
		lasts       time.Duration
	}{{400, 400, time.Second}, {0, 400, 900 * time.Millisecond}, {400, 400, time.Second},
		{400, 0, harmlessPause}, {400, 400, time.Second}} {
		m.saves, m.runs = step.saves, step.runs
		m.run(step.lasts, s)
		require.Empty(t, s.refused)
	}
	m.saves = 0
	m.run(10*time.Second, s)
	require.Greater(t, s.refused[refusal.Unavailable], 100*perSecond*17/2)
	m.saves = 400
	m.run(time.Second, s)
	m.run(time.Second, s)
	require.Empty(t, s.refused)
}

func TestWhatPiledUpInAnOutageGetsNothingRefusedAfterIt(t *testing.T) {
	m, s := newModel(1), &source{count: 100}
	m.saves, m.runs = 250, 200
	m.run(time.Second, s)
	m.saves = 0
	m.run(5*time.Second, s)
	m.saves = 250
	m.run(slot, s)
	m.run(slot, &source{count: 2000}) // the clients' retries
	m.run(3*time.Second, s)
	require.Empty(t, s.refused)
	m.run(time.Second, s)
	require.Less(t, s.longest, 3*slot)
}

func TestAFloodsFirstWaitsAreUnderASecondWhateverTheCapacity(t *testing.T) {
	for slow, capacities := range map[string][]int{"log": {100, 400}, "chain": {4, 20, 100, 400}} {
		for _, capacity := range capacities {
			m, flood := newModel(1), &source{count: 3 * capacity}
			if slow == "log" {
				m.saves = capacity
			} else {
				m.runs = capacity
			}
			m.run(time.Second, &source{count: capacity / 2})
			m.run(5*time.Second, flood)
			require.NotEmpty(t, flood.refused)
			require.Less(t, flood.longestInAll, time.Second, "a %s with %d a slot", slow, capacity)
		}
	}
}

func TestTheWorkOfAGatewayThatFailsIsAbsorbed(t *testing.T) {
	m, s := newModel(1), &source{count: 100}
	m.saves, m.latency = 250, 200*time.Millisecond // as on a machine with no core to spare
	m.run(2*time.Second, s)
	moved := &source{count: 5000}
	m.run(slot, moved)
	m.run(3*time.Second, s)
	require.Empty(t, moved.refused)
	require.Empty(t, s.refused)
}

func TestTheStartOfAFloodGetsNoOtherCallerRefused(t *testing.T) {
	for _, capacity := range []int{10, 100} {
		m, neighbour := newModel(1), &source{count: capacity / 3, caller: 1}
		m.runs = capacity
		m.run(time.Second, neighbour)
		m.run(5*time.Second, &source{count: 3 * capacity}, neighbour)
		require.Empty(t, neighbour.refused, "%d a slot", capacity)
		require.Less(t, neighbour.longest, time.Second)
	}
}

func TestASlowChainCarriesWhatItCanAndStarvesNoGateway(t *testing.T) {
	for _, capacity := range []int{4, 20, 100} {
		for _, excess := range []int{2, 5, 20} {
			t.Run(fmt.Sprint(capacity, " a slot, offered ", excess, " times"), func(t *testing.T) {
				m := newModel(4)
				m.runs = capacity
				var sources []*source
				for i := range m.gateways {
					sources = append(sources, &source{count: capacity * excess / 4, gateway: i})
				}
				m.run(20*time.Second, sources...)
				m.run(8*time.Second, sources...)
				total := 0
				for _, s := range sources {
					total += s.served
					t.Log(s.served, s.longest, s.refused)
					require.Greater(t, s.served, capacity*500/4/2)
					require.Less(t, s.longest, time.Second)
				}
				require.Equal(t, capacity*500, total)
			})
		}
	}
}

func TestACutOffChainIsRefusedSoonAndServedAgainSoon(t *testing.T) {
	m, s := newModel(1), &source{count: 100}
	m.run(time.Second, s)
	m.runs = 0
	m.run(30*slot, s)
	ordered := len(m.saved)
	m.run(time.Duration(m.params.ReportAge+1-30)*slot, s)
	require.Zero(t, m.gateways[0].backlog.cost, "all that waited is refused once the log flags the chain")
	require.Len(t, m.saved, ordered, "the rest has waited in the gateway")
	m.run(time.Minute, s)
	require.Equal(t, map[refusal.Code]int{refusal.ChainLagging: 100 * 3750}, s.refused)
	require.Equal(t, 1.0, m.gateways[0].Health(1).Shed)
	require.LessOrEqual(t, len(m.gateways[0].chains[1].work), int(m.params.ReportAge)+1)
	m.runs = 300
	m.run(time.Second, s)
	m.run(time.Second, s)
	require.Empty(t, s.refused)
}

func TestAFloodTakesNothingFromThoseWhoWantLess(t *testing.T) {
	for name, c := range map[string]struct{ flood, neighbour source }{
		"one key":                         {source{key: 1}, source{}},
		"free keys":                       {source{caller: 1}, source{key: 1}},
		"large, with free keys":           {source{caller: 1, bytes: 100 << 10}, source{key: 1}},
		"free keys at another gateway":    {source{gateway: 1}, source{key: 1}},
		"the neighbour's key, by forging": {source{caller: 1, key: 1}, source{key: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(2)
			m.runs, c.flood.count, c.neighbour.count = 20, 60, 2
			m.run(8*time.Second, &c.flood, &c.neighbour)
			m.run(16*time.Second, &c.flood, &c.neighbour)
			require.Empty(t, c.neighbour.refused)
			require.Less(t, c.neighbour.longest, 500*time.Millisecond)
			require.InEpsilon(t, 18*1000, c.flood.served, 0.02, "the flood gets what is left")
			require.Equal(t, c.flood.key != 0, c.flood.refused[refusal.SenderOverload] > 0)
		})
	}
}

func TestCallersThatFloodGetEqualShares(t *testing.T) {
	m := newModel(1)
	m.runs = 60
	sources := []*source{{count: 200, caller: 1}, {count: 40, caller: 2}, {count: 40, caller: 3, key: 1}}
	m.run(8*time.Second, sources...)
	m.run(8*time.Second, sources...)
	for _, s := range sources {
		require.InEpsilon(t, 20*500, s.served, 0.2)
	}
}

func TestOnlyAFloodingCallerIsRefusedBeforeItsTurn(t *testing.T) {
	m := newModel(1)
	m.saves = 400
	m.run(4*time.Second, &source{count: 1000, caller: 1})
	c, entered := m.gateways[0], 0
	for c.MayEnter(1, 0, legsOn(1)) == nil {
		entered++
	}
	require.Equal(t, c.window.room-c.backlog.cost, entered)
	require.Nil(t, c.MayEnter(2, 0, legsOn(1)))
}
