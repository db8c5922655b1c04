package executor_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// backup returns a function that takes the log back to where it is now.
func (l *fakeLog) backup() (restore func()) {
	head, lastSlice, lastReport := l.head(), slices.Clone(l.lastSlice), slices.Clone(l.lastReport)
	return func() {
		l.slots, l.lastSlice, l.lastReport = l.slots[:head], slices.Clone(lastSlice), slices.Clone(lastReport)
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

// loseArchives leaves questions about the slots up to this one unanswered, as sequencers do while their archives are down.
func (w *world) loseArchives(through wire.Slot) {
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if found, ok := m.(*wire.FoundSlice); ok && found.Header.Slot <= through {
			return nil
		}
		return m
	}
}

func TestExecutorsThatAreAheadOfARestoredLogStop(t *testing.T) {
	t.Parallel()
	passes := func(w *world, lost wire.Slot) { w.log.cutUntil(lost + 1) }
	for name, c := range map[string]struct {
		slicesBefore, keepRunning, archived bool
		goOn                                func(w *world, lost wire.Slot)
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
		"the log's last slice cannot be had":    {slicesBefore: true, archived: true, goOn: passes},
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

			if w.heard = nil; c.archived {
				w.loseArchives(lost)
			}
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

func TestAQuietChainRestartsWhileItsLastSliceCannotBeHad(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 1)
	w.loadAndSave()
	w.loseArchives(w.log.head())
	for _, n := range w.executors() {
		n.Kill()
		require.NoError(t, n.Start())
	}
	w.Run(1500 * time.Millisecond)
	for _, n := range w.executors() {
		require.NoError(t, n.Err)
		require.True(t, n.Core.Ready())
	}
	s := w.pay(1)
	w.submit(0, s)
	w.outcome(0, s)
	w.Filter = nil
	w.Run(15 * time.Second)
	w.requireSameRoots(1)
}

func TestAStateThatFitsByChanceIsHeldToTheProofWhenItComes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	w.loadAndSave()
	restore := w.log.backup()
	w.loadAndSave()
	n, last := w.executor(1, 0), w.log.lastSlice[1]
	for _, n := range w.executors() {
		n.Kill()
	}
	restore()
	w.log.halted = true
	w.log.cutUntil(last - 1)
	w.submit(0, w.pay(1))
	w.Run(10 * time.Millisecond)
	w.log.halted = false
	w.log.cutUntil(last + 2) // the very next block would name its parent
	require.Equal(t, last, w.log.lastSlice[1])
	w.loseArchives(last)
	require.NoError(t, n.Start())
	w.Run(2 * time.Second)
	require.NoError(t, n.Err)
	w.Filter = nil
	w.Run(10 * time.Second)
	require.ErrorIs(t, n.Err, executor.ErrOtherLog)
}

func TestNoForgedOrOldSliceStopsASoundExecutor(t *testing.T) {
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
			forged := *w.log.slots[w.log.lastSlice[1]-1][1]
			forged.Header.Time++
			return &wire.FoundSlice{ProvenSlice: forged}
		case from.ID.Index == 1:
			return &wire.FoundSlice{ProvenSlice: *w.log.slots[1][found.Topic]}
		}
		return nil
	}
	require.NoError(t, n.Start())
	w.Run(10 * time.Second)
	require.NoError(t, n.Err)
	w.Filter = nil
	w.requireSameRoots(1)
}

// The answer about its last slice is an old slot, which must not pass for the newest.
func TestAnExecutorThatIsBehindIsNotReadyForItsProof(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 1)
	w.loadAndSave()
	n, last := w.executor(1, 0), w.log.lastSlice[1]
	n.Kill()
	w.load(100*time.Millisecond, 2)
	seen := w.log.head()
	w.loadAndSave()
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		found, isFound := m.(*wire.FoundSlice)
		p, isDelivery := m.(*wire.ProvenSlice)
		if to == n && (from.ID.Role == wire.RoleExecutor || (isFound && found.Header.Slot > last) ||
			(isDelivery && p.Header.Slot > seen)) {
			return nil
		}
		return m
	}
	require.NoError(t, n.Start())
	require.False(t, w.RunUntil(4*time.Second, n.Core.Ready))
	require.NoError(t, n.Err)
}

// While the log stands, the slot of the checkpoint may be the last, and then nothing is delivered.
func TestAnExecutorAnswersWhileTheLogStandsAtItsCheckpoint(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 1)
	w.loadAndSave()
	n := w.executor(1, 0)
	before := w.roots(n).Roots
	for _, n := range w.executors() {
		n.Kill()
	}
	w.log.halted, w.log.slots, w.log.follows = true, w.log.slots[:w.log.lastSlice[1]], nil
	require.NoError(t, n.Start())
	w.Run(100 * time.Millisecond)
	require.Equal(t, before, w.roots(n).Roots)
}

// announceStarts has the first few sequencers say what each does as it starts on a disk with data.
func (w *world) announceStarts(count int) {
	for _, id := range w.Network.Sequencers().Nodes[:count] {
		w.Node(id).Send(&wire.Unfollow{}, w.Network.Executors(1).Nodes...)
	}
}

func TestARunningExecutorStopsWhenTheSequencersStartOnOldDisks(t *testing.T) {
	t.Parallel()
	for name, goOn := range map[string]func(w *world, last, lost wire.Slot){
		"the log goes on":      func(*world, wire.Slot, wire.Slot) {},
		"the log stands still": func(w *world, _, _ wire.Slot) { w.log.halted = true },
		"the log passes them, with its last slice in the same slot": func(w *world, last, lost wire.Slot) {
			w.log.halted = true
			w.log.cutUntil(last - 1)
			w.submit(0, w.pay(1))
			w.Run(10 * time.Millisecond)
			w.log.cutUntil(lost + 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 1)
			restore := w.log.backup()
			w.loadAndSave()
			last, lost := w.log.lastSlice[1], w.log.head()
			restore()
			goOn(w, last, lost)
			w.announceStarts(w.Network.Sequencers().Size())
			w.Run(10 * time.Millisecond)
			w.heard = nil
			for range 100 {
				w.gateway(1).Send(&wire.AskRoots{Limit: 1}, w.Network.Executors(1).Nodes...)
				w.Run(100 * time.Millisecond)
			}
			require.Zero(t, len(w.heard), "they tell of slots that the log lacks")
			w.log.halted = false
			w.Run(5 * time.Second)
			for _, n := range w.executors() {
				require.ErrorIs(t, n.Err, executor.ErrOtherLog)
			}
		})
	}
}

func TestExecutorsGoOnWhenTheSequencersRestartWithTheirLog(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stands, archived, liars bool
		within                  time.Duration
	}{
		"while the log stands":                {stands: true, within: 10 * time.Millisecond},
		"the last slot seen cannot be had":    {archived: true, within: 1500 * time.Millisecond},
		"only as many say so as may be lying": {stands: true, archived: true, liars: true, within: 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 2, 1)
			w.loadAndSave()
			if w.log.halted = c.stands; c.archived {
				w.loseArchives(w.log.head())
			}
			sequencers := w.Network.Sequencers()
			if w.log.cutUntil(w.log.head() + 2); c.liars {
				w.announceStarts(sequencers.Liars)
				w.announceStarts(sequencers.Liars)
			} else {
				w.announceStarts(sequencers.Size())
			}
			w.Run(c.within)
			w.heard = nil
			w.gateway(1).Send(&wire.AskRoots{}, w.Network.Executors(1).Nodes...)
			w.Run(10 * time.Millisecond)
			require.Len(t, w.heard, 3)
			w.log.halted = false
			s := w.pay(1)
			w.submit(0, s)
			w.outcome(0, s)
			w.requireSameRoots(1)
		})
	}
}

func TestAnExecutorThatMissedTheStartsRunsNothingOfTheSecondLog(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	restore := w.log.backup()
	w.loadAndSave()
	last, lost := w.log.lastSlice[1], w.log.head()
	for _, n := range w.executors() {
		n.Isolated = true
	}
	restore()
	w.log.halted = true
	w.Run(5 * time.Second)
	for _, slot := range []wire.Slot{last, lost + 3} { // the slice after theirs names the slot of their last
		w.log.cutUntil(slot - 1)
		w.submit(0, w.pay(1))
		w.Run(10 * time.Millisecond)
		w.log.cutUntil(slot)
	}
	require.Equal(t, last, w.log.slots[lost+2][1].Slice.Prev)
	for _, n := range w.executors() {
		n.Isolated = false
	}
	w.heard, w.log.halted = nil, false
	w.Run(5 * time.Second)
	require.Zero(t, len(w.heard))
	for _, n := range w.executors() {
		require.ErrorIs(t, n.Err, executor.ErrOtherLog)
	}
}

// The log admits no report of a suspended chain, so its timers go on long after its last slice.
func TestAChainWhoseReportsAreRefusedRestartsWhileItsLastSliceCannotBeHad(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 1)
	w.log.censored = 1
	w.load(100*time.Millisecond, 2)
	w.Run(time.Minute)
	w.loseArchives(w.log.lastSlice[1])
	for _, n := range w.executors() {
		require.Greater(t, wire.Slot(w.metric(n, "saved_slot")), w.log.lastSlice[1])
		n.Kill()
		require.NoError(t, n.Start())
	}
	w.Run(1500 * time.Millisecond)
	for _, n := range w.executors() {
		require.True(t, n.Core.Ready())
	}
}

func TestAChainWhoseReportsAreRefusedStopsIfTheLogLacksItsLastWork(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 1)
	w.log.censored = 1
	w.load(100*time.Millisecond, 2)
	restore := w.log.backup()
	w.load(100*time.Millisecond, 2)
	w.Run(time.Minute)
	n, lost := w.executor(1, 0), w.log.head()
	n.Kill()
	restore()
	w.log.cutUntil(lost + 1)
	w.loseArchives(lost)
	require.NoError(t, n.Start())
	w.Run(2 * time.Second)
	require.ErrorIs(t, n.Err, executor.ErrOtherLog)
}

// It cannot tell sequencers that are down from restored ones that only the gateways reach.
func TestARestartedExecutorTellsNothingBeforeASequencerAnswers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 1)
	w.loadAndSave()
	n := w.executor(1, 0)
	n.Kill()
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if from.ID.Role == wire.RoleSequencer {
			return nil
		}
		return m
	}
	require.NoError(t, n.Start())
	w.Run(10 * time.Second)
	w.heard = nil
	w.gateway(1).Send(&wire.AskRoots{Limit: 1}, n.ID)
	w.Run(time.Second)
	require.Empty(t, w.heard)
	w.Filter = nil
	w.Run(300 * time.Millisecond)
	require.Len(t, w.heard, 1, "the question has waited")
}
