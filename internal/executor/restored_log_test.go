package executor_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

// backup returns a function that takes the log back to where it is now.
func (l *fakeLog) backup() (restore func()) {
	head, lastSlice, lastReport := l.head(), slices.Clone(l.lastSlice), slices.Clone(l.lastReport)
	return func() {
		l.slots, l.lastSlice, l.lastReport = l.slots[:head], lastSlice, lastReport
		l.follows, l.shares, l.batches, l.busyUntil = nil, nil, nil, 0
	}
}

func (w *world) executors() []*sim.Node {
	return []*sim.Node{w.executor(1, 0), w.executor(1, 1), w.executor(1, 2)}
}

// loadAndSave returns once the executors have a checkpoint of some new payments.
func (w *world) loadAndSave() {
	w.load(time.Second, 2)
	w.Run(16 * time.Second)
}

func (l *fakeLog) cutUntil(slot wire.Slot) {
	for l.head() < slot {
		l.cut()
	}
}

func TestExecutorsThatAreAheadOfARestoredLogStop(t *testing.T) {
	t.Parallel()
	passes := func(w *world, lost wire.Slot) { w.log.cutUntil(lost + 1) }
	for name, c := range map[string]struct {
		slicesBefore, keepRunning bool
		goOn                      func(w *world, lost wire.Slot)
	}{
		"the log has passed them":           {slicesBefore: true, goOn: passes},
		"the log has no slice of the chain": {goOn: passes},
		"the log stays behind":              {slicesBefore: true, goOn: func(*world, wire.Slot) {}},
		"the log has other slices in the same slots": {slicesBefore: true, goOn: func(w *world, lost wire.Slot) {
			for w.log.head() <= lost {
				w.submit(0, w.pay(1))
				w.Run(10 * time.Millisecond)
			}
		}},
		"they run on, and the log passes them":  {slicesBefore: true, keepRunning: true, goOn: passes},
		"they run on, and the log stays behind": {slicesBefore: true, keepRunning: true, goOn: func(*world, wire.Slot) {}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 1)
			if c.slicesBefore {
				w.loadAndSave()
			}
			restore := w.log.backup()
			w.loadAndSave()
			lost := w.log.head()
			for _, n := range w.executors() {
				if !c.keepRunning {
					n.Kill()
				}
			}
			restore()
			c.goOn(w, lost+1)

			w.heard = nil
			for _, n := range w.executors() {
				if !c.keepRunning {
					require.NoError(t, n.Start())
				}
			}
			for range 100 {
				if !c.keepRunning {
					w.gateway(1).Send(&wire.AskRoots{Limit: 1}, w.Network.Executors(1).Nodes...)
				}
				w.Run(100 * time.Millisecond)
			}
			require.Zero(t, len(w.heard), "they tell nothing")
			for _, n := range w.executors() {
				require.ErrorIs(t, n.Err, executor.ErrOtherLog)
				n.Wipe()
				require.NoError(t, n.Start())
			}

			w.Run(3 * time.Second)
			s := w.pay(1)
			w.submit(0, s)
			w.outcome(0, s)
			w.requireSameRoots(1)
		})
	}
}

func TestASoundExecutorWaitsForTheProofOfItsLastSlice(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 1)
	w.loadAndSave()
	n := w.executor(1, 0)
	n.Kill()

	// One sequencer forges the time, one is far behind, and two are silent.
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		found, ok := m.(*wire.FoundSlice)
		switch {
		case !ok:
			return m
		case from.ID.Index == 0:
			forged := *found
			forged.Header.Slot = min(forged.Header.Slot, w.log.lastSlice[1])
			forged.Header.Time++
			return &forged
		case from.ID.Index == 1:
			return &wire.FoundSlice{ProvenSlice: *w.log.slots[1][1]}
		}
		return nil
	}
	require.NoError(t, n.Start())
	w.Run(10 * time.Second)
	require.NoError(t, n.Err)
	require.False(t, n.Core.Ready())

	w.Filter = nil
	w.requireSameRoots(1)
}

// Sequencers give no answer for a slot that is in their archives while those are down.
func TestAQuietChainRestartsWhileItsLastSliceCannotBeHad(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 1)
	w.loadAndSave()
	n := w.executor(1, 0)
	n.Kill()
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if found, ok := m.(*wire.FoundSlice); ok && found.Header.Slot <= w.log.lastSlice[1] {
			return nil
		}
		return m
	}
	require.NoError(t, n.Start())
	w.Run(10 * time.Second)
	require.NoError(t, n.Err)
	var broken error
	if !n.Core.Ready() {
		broken = errors.New("a sound executor is not ready")
	}
	knownbug.Shows(t, broken)
}
