package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// loadFully keeps sending enough bytes to chain 2, through the second gateway, for slots to have the whole interval.
func (w *world) loadFully() {
	key, interval := sig.NewKey(sig.Seed{0xff}), w.Network.Params.SlotInterval()
	var send func()
	send = func() {
		sender := w.sender
		w.sender = key
		w.submit(1, w.sign(time.Minute, call{2, "add", 50_000}))
		w.sender = sender
		w.After(interval/3, send)
	}
	send()
	w.Run(40 * interval)
}

// atBothPaces runs a test with the default's quick slots, and with slots that always have the whole interval.
func atBothPaces(t *testing.T, test func(t *testing.T, pace func(*wire.Genesis))) {
	t.Parallel()
	t.Run("quick slots", func(t *testing.T) { test(t, func(*wire.Genesis) {}) })
	t.Run("full pace", func(t *testing.T) { test(t, fullPace) })
}

func TestUnderALightLoadABundleTakesUnderHalfAsLong(t *testing.T) {
	t.Parallel()
	longest := func(edits ...func(*wire.Genesis)) time.Duration {
		w := startWorld(t, append(edits, shippedSlots)...)
		w.sender = bob
		var bundles []*attempt
		for range 60 {
			bundles = append(bundles, w.submit(0, w.decidedBy(1, add(1), add(2))))
			w.Run(23 * time.Millisecond)
		}
		return w.longestWait(bundles[10:])
	}
	require.Less(t, longest(), longest(fullPace)/2)
}

func TestAChainMayPauseForMostOfItsDeadlineUnderALightLoad(t *testing.T) {
	w := newWorld(t, func(g *wire.Genesis) { g.Params = wire.DefaultParams() })
	w.stream(200*time.Millisecond, 3*time.Millisecond, add(2))
	executors := w.Network.Executors(1).Nodes
	for _, id := range executors {
		w.Node(id).Pause()
	}
	bundle := w.send(add(1), add(2))
	w.stream(2700*time.Millisecond, 3*time.Millisecond, add(2))
	for _, id := range executors {
		w.Node(id).Resume()
	}
	w.commits(time.Second, bundle)
}

func TestALoadThatBeginsAtOnceIsNotCutIntoTinyBatches(t *testing.T) {
	w := newWorld(t, shippedSlots)
	w.Run(time.Second)
	storing, most := map[uint64]bool{}, 0
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Store:
			storing[m.Header.Sequence] = true
			most = max(most, len(storing))
		case *wire.Certificate:
			delete(storing, m.Header.Sequence)
		}
		return m
	}
	w.commits(time.Second, w.stream(30*time.Millisecond, 200*time.Microsecond, add(1))...)
	require.Equal(t, 1, most, "batches on their way to storage at once")
}

// The deciding chain has reported the bundle's slot before it pauses, so it owes no report.
func TestADecidingChainMayPauseForMostOfTheDeadlineUnderALightLoad(t *testing.T) {
	w := newWorld(t, func(g *wire.Genesis) { g.Params = wire.DefaultParams() })
	w.stream(200*time.Millisecond, 3*time.Millisecond, add(2))
	var bundle *attempt
	w.whilePaused(2, func() {
		w.sender = bob
		bundle, w.sender = w.submit(0, w.decidedBy(1, add(1), add(2))), nil
		w.Run(300 * time.Millisecond)
	})
	w.whilePaused(1, func() { w.stream(2200*time.Millisecond, 3*time.Millisecond, add(2)) })
	w.commits(time.Second, bundle)
}
