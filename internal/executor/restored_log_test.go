package executor_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestExecutorsThatAreAheadOfARestoredLogAreNotReady(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	w.loadAndSave()
	restore := w.log.backup()
	w.loadAndSave()
	lost := w.log.head()
	for _, n := range w.executors() {
		n.Kill()
	}
	restore()
	w.log.cutUntil(lost + 2)
	for _, n := range w.executors() {
		require.NoError(t, n.Start())
	}
	w.Run(10 * time.Second)
	var broken error
	if slices.ContainsFunc(w.executors(), func(n *sim.Node) bool { return n.Err == nil && n.Core.Ready() }) {
		broken = errors.New("an executor serves a state with payments that the log lacks")
	}
	knownbug.Shows(t, broken)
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
	require.True(t, n.Core.Ready())
}
