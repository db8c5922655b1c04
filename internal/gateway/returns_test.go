package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// centre is the default network in one data centre, whose syncs take up to 4 ms, under steady bundles.
type centre struct {
	*world
	slot    wire.Slot // the newest that was sent to a gateway
	slotAt  time.Duration
	longest time.Duration // of the gaps between those
}

func newCentre(t *testing.T, change ...func(*wire.Genesis)) *centre {
	skipIfShort(t)
	c := &centre{world: newWorld(t, append(change, shippedSlots, func(g *wire.Genesis) {
		grow(&g.Sequencers, wire.RoleSequencer, 7)
		grow(&g.Storage, wire.RoleStorage, 12)
	})...)}
	c.WorkTime, c.sender, c.plain = 4*time.Millisecond, sim.Key(wire.NodeID{}), true
	c.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.History); ok { // which takes a real node a while to check
			c.After(200*time.Millisecond, func() { to.Deliver(from.ID, m) })
			return nil
		}
		if p, ok := m.(*wire.ProvenSlice); ok && to.ID.Role == wire.RoleGateway && p.Header.Slot > c.slot {
			c.longest = max(c.longest, c.Elapsed()-c.slotAt)
			c.slot, c.slotAt = p.Header.Slot, c.Elapsed()
		}
		return m
	}
	c.load(time.Second)
	return c
}

// load sends bundles with a deciding leg through both gateways for a while.
func (c *centre) load(d time.Duration) (attempts []*attempt) {
	const every = 5 * time.Millisecond
	for i := range int(d / every) {
		attempts = append(attempts, c.submit(i%2, c.decidedBy(1, call{chain: 1, method: "trade"}, add(2))))
		c.Run(every)
	}
	return attempts
}

// cost does something under load, and returns the longest wait of a bundle and the longest gap between slots.
func (c *centre) cost(then time.Duration, do func()) (wait, gap time.Duration) {
	attempts := c.load(100 * time.Millisecond)
	c.longest = 0
	do()
	attempts = append(attempts, c.load(then)...)
	c.load(300 * time.Millisecond)
	return c.longestWait(attempts), c.longest
}

// outages are the ways in which a node is lost, and returns.
var outages = map[string]struct{ begin, end func(*sim.Node) }{
	"killed":  {(*sim.Node).Kill, func(n *sim.Node) { _ = n.Start() }},
	"frozen":  {(*sim.Node).Pause, (*sim.Node).Resume},
	"cut off": {func(n *sim.Node) { n.Isolated = true }, func(n *sim.Node) { n.Isolated = false }},
}

// A bundle takes up to 75 ms without a fault. Another sequencer is dead throughout, so each of the rest is needed.
func TestLosingASequencerCostsOneTimeoutAndItsReturnNothing(t *testing.T) {
	t.Parallel()
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			c := newCentre(t)
			sequencers := c.Network.Sequencers().Nodes
			c.Node(sequencers[6]).Kill()
			c.load(time.Second)
			for _, id := range sequencers[:6] {
				wait, gap := c.cost(500*time.Millisecond, func() { outage.begin(c.Node(id)) })
				assert.Less(t, wait, 150*time.Millisecond, "the loss of %d", id.Index)
				assert.Less(t, gap, 75*time.Millisecond, "the loss of %d", id.Index)
				wait, gap = c.cost(500*time.Millisecond, func() { outage.end(c.Node(id)) })
				assert.Less(t, wait, 95*time.Millisecond, "the return of %d", id.Index)
				assert.Less(t, gap, 30*time.Millisecond, "the return of %d", id.Index)
			}
		})
	}
}

func TestAtFullPaceALostLeaderCostsNoWholeTimeout(t *testing.T) {
	c := newCentre(t, fullPace)
	for _, leader := range []wire.View{2, 5} {
		wait, gap := c.cost(400*time.Millisecond, func() {
			c.Watch = func(_ *sim.Node, m wire.Message) {
				if p, ok := m.(*wire.Proposal); ok && (p.Block.Header.View+1)%7 == leader {
					c.After(12*time.Millisecond, c.Node(c.Network.Sequencers().Nodes[leader]).Pause) // after its last vote
					c.Watch = nil
				}
			}
		})
		assert.Less(t, wait, 105*time.Millisecond)
		assert.Less(t, gap, 48*time.Millisecond)
	}
}

func TestASequencerThatReturnsLeadsOnlyOnceItsLinksCanBeBack(t *testing.T) {
	c := newCentre(t, fullPace)
	n, led := c.Node(c.Network.Sequencers().Nodes[3]), 0
	n.Isolated = true
	c.load(1200 * time.Millisecond)
	wait, _ := c.cost(400*time.Millisecond, func() {
		linkedAt := c.Elapsed() + 300*time.Millisecond
		n.Isolated, c.Filter = false, func(from, to *sim.Node, m wire.Message) wire.Message {
			if p, ok := m.(*wire.ProvenSlice); ok && p.Header.View%7 == 3 {
				led++
			}
			if to == n && from.ID.Role != wire.RoleSequencer && c.Elapsed() < linkedAt {
				return nil
			}
			return m
		}
	})
	require.Less(t, wait, 80*time.Millisecond)
	require.Positive(t, led)
}

func TestNoStandbyIsCalledWhileTheLogStandsStill(t *testing.T) {
	c := newCentre(t)
	calls := 0
	c.Watch = func(from *sim.Node, m wire.Message) {
		if _, ok := m.(*wire.TakeOver); ok && from.ID.Role == wire.RoleExecutor {
			calls++
		}
	}
	c.isolate(c.Network.Sequencers(), true)
	c.load(300 * time.Millisecond)
	require.Zero(t, calls)
}

// While all lead in turn, reports go straight to the next leader.
func TestReportsThatALostLeaderTookAreSentAgainAtOnce(t *testing.T) {
	c := newCentre(t)
	var skipped waits
	for _, id := range c.Network.Sequencers().Nodes {
		wait, gap := c.cost(300*time.Millisecond, c.Node(id).Pause)
		assert.Less(t, wait, 150*time.Millisecond)
		if gap < 30*time.Millisecond { // it was found silent before its turn came
			skipped = append(skipped, wait)
		}
		c.Node(id).Resume()
		c.load(700 * time.Millisecond)
	}
	require.Less(t, skipped.at(50), 100*time.Millisecond)
}
