package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const (
	tick = 10 * time.Millisecond
	// capacity is how many calls a slowChain runs in a tick.
	capacity = 6
)

// slowChain gives chain 1 a fixed capacity: what its executors say is late by the work that they have been given.
type slowChain struct {
	*world
	free    time.Duration // when they will have run it all
	unsaved []*attempt
}

// newSlowChain has slots that last stretch times as long as they do by default.
func newSlowChain(t *testing.T, stretch uint32) *slowChain {
	c := &slowChain{world: newWorld(t, func(g *wire.Genesis) {
		g.Params.SlotMicros = stretch * wire.DefaultParams().SlotMicros
	})}
	c.Distance = func(from, to *sim.Node) time.Duration {
		if from.ID.Chain == 1 && to.ID.Chain != 1 {
			return max(c.free-c.Elapsed(), 0)
		}
		return 0
	}
	return c
}

// atEachPace runs a test with the slots of a quick machine, and with those of a starved one.
func atEachPace(t *testing.T, test func(*testing.T, *slowChain)) {
	t.Parallel()
	for name, stretch := range map[string]uint32{"quick slots": 1, "slow slots": wire.MaxStretch} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && stretch == 1 {
				t.Skip("one pace is enough")
			}
			test(t, newSlowChain(t, stretch))
		})
	}
}

// offer sends calls from one sender, or from many if that is nil.
func (c *slowChain) offer(count int, sender *sig.Key) (attempts []*attempt) {
	c.sender = sender
	for range count {
		attempts = append(attempts, c.send(add(1)))
	}
	c.unsaved = append(c.unsaved, attempts...)
	return attempts
}

func (c *slowChain) runTick() { c.runTickAt(capacity) }

func (c *slowChain) runTickAt(calls time.Duration) {
	c.Run(tick)
	c.unsaved = slices.DeleteFunc(c.unsaved, func(a *attempt) bool {
		if slices.Contains(a.stages(), gateway.Saved) {
			c.free = max(c.free, c.Elapsed()) + tick/calls
		}
		return len(a.updates) > 0
	})
}

func TestASlowChainIsShedToItsCapacity(t *testing.T) {
	atEachPace(t, func(t *testing.T, c *slowChain) {
		const ticks = 800
		var attempts []*attempt
		for range ticks {
			attempts = append(attempts, c.offer(capacity*10/6, nil)...)
			c.runTick()
		}
		served, refused := split(attempts[len(attempts)/2:])
		require.InEpsilon(t, capacity*ticks/2, len(served), 0.15)
		require.Equal(t, refusal.ChainLagging, refused[0].Code)
		c.commits(2*time.Second, served...)
	})
}

// Nothing shows that a flood is too much until it has left a backlog, which is shed like any other. After that it must
// cost its neighbours nothing, for however long it lasts.
func TestOneSenderCannotCrowdOutItsChain(t *testing.T) {
	atEachPace(t, func(t *testing.T, c *slowChain) {
		const settled, ticks = 700, 2000
		flooder := sig.NewKey(sig.Seed{1, 1})
		var flood, neighbours []*attempt
		for i := range ticks {
			if i == settled {
				flood, neighbours = nil, nil
			}
			flood, neighbours = append(flood, c.offer(3*capacity, flooder)...), append(neighbours, c.offer(1, nil)...)
			c.runTick()
		}
		_, lost := split(neighbours)
		require.Empty(t, lost, "of %d", len(neighbours))
		c.commits(2*time.Second, neighbours...)
		served, refused := split(flood)
		require.Greater(t, len(served), (capacity-1)*(ticks-settled)*3/4, "the flood gets most of what is left")
		require.Equal(t, refusal.SenderOverload, refused[len(refused)-1].Code)
	})
}

func TestALargeSenderThatTheChainCanCarryIsFreedAfterTrouble(t *testing.T) {
	skipIfShort(t)
	c, sender := newSlowChain(t, 1), sig.NewKey(sig.Seed{1, 1})
	for range 300 {
		c.offer(2*capacity, sender)
		c.runTick()
	}
	w := c.world
	w.Distance = nil
	var refusals []int
	for range 6 {
		var burst []*attempt
		for range 1000 {
			burst = append(burst, w.send(add(1)))
		}
		w.Run(time.Second)
		_, refused := split(burst)
		refusals = append(refusals, len(refused))
	}
	require.Positive(t, refusals[0])
	require.Equal(t, []int{0, 0, 0}, refusals[3:])
}

// Cancelling withdraws no submission, so it must not give the room back.
func TestACallerThatHangsUpStillPaysForItsWork(t *testing.T) {
	skipIfShort(t)
	c := newSlowChain(t, 1)
	var flood, neighbours []*attempt
	for i := range 900 {
		c.caller = "flood"
		flood = append(flood, c.offer(2*capacity, nil)...)
		c.caller = "neighbour"
		if sent := c.offer(1, nil); i >= 600 {
			neighbours = append(neighbours, sent...)
		}
		c.runTick()
		flood = slices.DeleteFunc(flood, func(a *attempt) bool {
			if len(a.updates) > 0 {
				c.on(0, func(*gateway.Gateway) { a.cancel() })
			}
			return len(a.updates) > 0
		})
	}
	require.Less(t, c.longestWait(neighbours), time.Second)
}
