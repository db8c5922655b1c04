package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// Ann's calls on chain 2 may not pass her bundles, nor those her calls on chain 1.
func TestAChainThatStopsForLessThanTheReportAgeCostsOnlyItsOwnWorkTime(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{500 * time.Millisecond, 800 * time.Millisecond, time.Second} {
		for _, late := range []time.Duration{0, 150 * time.Millisecond} { // its answers, as on a busy machine
			t.Run(fmt.Sprint(away, " ", late), func(t *testing.T) {
				c := newSlowChain(t, 1)
				var own, elsewhere []*attempt
				load := func(d time.Duration) {
					for range d / (2 * tick) {
						c.sender, c.free = ann, c.Elapsed()+late
						own, elsewhere = append(own, c.send(add(1)), c.send(add(1), add(2))), append(elsewhere, c.send(add(2)))
						c.sender = nil
						own = append(own, c.send(add(1)), c.send(add(1), add(2)))
						c.Run(2 * tick)
					}
				}
				load(500 * time.Millisecond)
				c.whilePaused(1, func() { load(away) })
				load(time.Second)
				c.commits(2*time.Second, own...)
				require.Less(t, c.longestWait(elsewhere), 150*time.Millisecond)
			})
		}
	}
}

// The chain's answers are late, as on a starved machine, but it could run far more than it is given.
func TestALightLoadIsNotRefusedAfterAStall(t *testing.T) {
	c := newSlowChain(t, 1)
	var calls []*attempt
	for i := range 100 {
		c.free = c.Elapsed() + 300*time.Millisecond
		stalled := i >= 40 && i < 55
		c.isolate(c.Network.Storage(), stalled)
		if calls = append(calls, c.offer(2, nil)...); i == 70 { // what its clients have held back
			calls = append(calls, c.offer(200, nil)...)
		}
		c.Run(5 * tick)
	}
	c.commits(3*time.Second, calls...)
}

func TestAFewCallsAtOnceAreNoFloodOfAChainWithLateAnswers(t *testing.T) {
	t.Parallel()
	for late, lump := range map[time.Duration]int{100 * time.Millisecond: 60, 400 * time.Millisecond: 60} {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			c := newSlowChain(t, 1)
			var calls []*attempt
			for i := range 150 {
				c.free = c.Elapsed() + late
				if calls = append(calls, c.send(add(1), add(2))); i == 100 {
					calls = append(calls, c.offer(lump, nil)...)
				}
				c.Run(2 * tick)
			}
			c.commits(3*time.Second, calls...)
		})
	}
}

// Whatever a dead chain is given can end only at its deadline, or at the chain's return.
func TestLittleGoesAheadToAChainThatStaysAway(t *testing.T) {
	w := newWorld(t, shippedSlots)
	w.sender = ann
	var bundles, elsewhere []*attempt
	w.whilePaused(1, func() {
		w.send(add(1))
		w.Run(500 * time.Millisecond)
		for range 1000 {
			bundles, elsewhere = append(bundles, w.send(add(1), add(2))), append(elsewhere, w.send(add(2)))
			w.Run(time.Millisecond)
		}
		require.Less(t, w.longestWait(elsewhere), 150*time.Millisecond)
	})
	taken, _ := split(bundles)
	require.InDelta(t, 256, len(taken), 20)
}

func (w *world) whilePaused(chain wire.ChainID, run func()) {
	for _, id := range w.Network.Executors(chain).Nodes {
		w.Node(id).Pause()
		defer w.Node(id).Resume()
	}
	run()
}

func TestAShortStopOfABusyChainGetsNoCallerRefused(t *testing.T) {
	t.Parallel()
	for name, firstBundle := range map[string]time.Duration{"throughout": 0, "from late in the stop": 1700 * time.Millisecond, "never": time.Hour} {
		t.Run("bundles "+name, func(t *testing.T) {
			w := newWorld(t, shippedSlots)
			began := w.Elapsed()
			var calls []*attempt
			load := func(d time.Duration) {
				for i := range d / time.Millisecond {
					if calls = append(calls, w.send(add(1))); w.Elapsed()-began >= firstBundle && i%50 == 0 {
						calls = append(calls, w.send(add(1), add(2)))
					}
					w.Run(time.Millisecond)
				}
			}
			load(time.Second)
			w.whilePaused(1, func() { load(800 * time.Millisecond) })
			w.commits(2*time.Second, calls...)
		})
	}
}
