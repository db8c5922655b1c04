package executor_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/recovery"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// recoverAt makes the log go on from a backup in a new era, and returns the registry that the executors have yet to learn.
func (w *world) recoverAt(restore func()) *wire.Network {
	restore()
	last := w.log.slots[w.log.head()-1][0]
	return w.recoverWith(wire.LogEnd{Final: wire.FinalHeader{Header: last.Header, Finality: last.Finality}})
}

func (w *world) recoverWith(kept wire.LogEnd) *wire.Network {
	now := wire.TimeOf(w.Now())
	w.Network = sim.Recovered(w.Network, wire.Era{Kept: kept, Time: now, LostUntil: now})
	w.log.registry, w.log.amendments = w.Network.Registry(), w.Network.Amendments()
	for _, n := range w.Nodes() {
		if n.ID.Role != wire.RoleExecutor {
			n.Teach(w.Network)
		}
	}
	return w.Network
}

// requireOutcomes asks each executor for the chain's whole history.
func (w *world) requireOutcomes(want []*wire.Submission) {
	w.t.Helper()
	var ids []wire.ID
	for _, s := range want {
		ids = append(ids, s.Header.ID())
	}
	for _, n := range w.executors() {
		slots, err := wire.SplitSpan(ask[*wire.SpanShare](w, n, &wire.AskSpan{From: 1, Until: w.log.head()}).Data)
		require.NoError(w.t, err)
		var got []wire.ID
		for _, slot := range slots {
			for _, o := range slot.Outcomes {
				got = append(got, o.ID)
			}
		}
		require.Equal(w.t, ids, got)
	}
}

func TestExecutorsGoBackToTheKeptBlock(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lostFor           time.Duration
		down, fromGenesis bool
	}{
		"nothing is lost":                         {},
		"the lost slots are only in memory":       {lostFor: 100 * time.Millisecond},
		"the lost slots are in the tail":          {lostFor: 7 * time.Second},
		"the last checkpoint is lost":             {lostFor: 13 * time.Second},
		"they were down meanwhile":                {lostFor: 13 * time.Second, down: true},
		"every checkpoint that they have is lost": {lostFor: 2 * time.Minute, fromGenesis: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 1, sim.WithAdmin)
			kept := w.load(time.Second, 2)
			w.Run(16 * time.Second)
			restore := w.log.backup()
			for end := w.Elapsed() + c.lostFor; w.Elapsed() < end; w.Run(min(c.lostFor, time.Second)) {
				w.load(20*time.Millisecond, 2)
			}
			era := w.recoverAt(restore)
			for _, n := range w.executors() {
				if c.down {
					n.Crash()
					require.NoError(t, n.Start())
					w.Run(time.Second)
				}
				n.Teach(era)
			}
			w.Run(2 * time.Second)
			require.Equal(t, c.fromGenesis, w.metric(w.executor(1, 0), "sections_fetched_total") > 0)
			kept = append(kept, w.load(time.Second, 2)...)
			w.Run(16 * time.Second)
			w.requireOutcomes(kept)

			for _, n := range w.executors() {
				n.Crash()
				require.NoError(t, n.Start())
			}
			w.Run(time.Second)
			require.Zero(t, w.metric(w.executor(1, 0), "sections_fetched_total"), "a folder goes back only once")
			w.requireOutcomes(kept)
			w.requireSameRoots(1)
		})
	}
}

func TestAPowerCutWhileGoingBackLeavesNoLostOutcome(t *testing.T) {
	t.Parallel()
	for syncs := 0; syncs < 24; syncs += 3 {
		w := newWorld(t, uint64(syncs), 1, sim.WithAdmin)
		kept := w.load(100*time.Millisecond, 2)
		restore := w.log.backup()
		w.loadAndSave()
		era := w.recoverAt(restore)
		for i, n := range w.executors() {
			n.Kill()
			n.Network = era
			require.NoError(t, n.Start())
			n.CrashAtLaterSync(syncs + i)
			w.Run(100 * time.Millisecond)
			n.Crash()
			require.NoError(t, n.Start())
		}
		kept = append(kept, w.load(time.Second, 2)...)
		w.Run(3 * time.Second)
		w.requireOutcomes(kept)
	}
}

func TestExecutorsLeaveAnEraWhenTheSameBackupIsRestoredAgain(t *testing.T) {
	t.Parallel()
	for name, remembered := range map[string]bool{"the second record names the first": true, "its authors knew nothing of the first": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 1, sim.WithAdmin)
			genesis, kept := w.Network, w.load(100*time.Millisecond, 2)
			restore := w.log.backup()
			var later []*wire.Submission
			for range 2 {
				if !remembered {
					w.Network = genesis
				}
				era := w.recoverAt(restore)
				for _, n := range w.executors() {
					n.Teach(era)
				}
				later = w.load(time.Second, 2)
				w.Run(16 * time.Second)
			}
			w.requireOutcomes(append(kept, later...))
		})
	}
}

func TestAnExecutorWhoseRegistryIsOlderThanItsFolderKeepsItsData(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, sim.WithAdmin)
	genesis, n := w.Network, w.executor(1, 0)
	era := w.recoverAt(func() {})
	for _, n := range w.executors() {
		n.Teach(era)
	}
	w.loadAndSave()
	n.Kill()
	n.Network = genesis
	require.NoError(t, n.Start())
	w.Run(time.Second)
	require.False(t, n.Core.Ready())
	n.Teach(era)
	w.Run(time.Second)
	require.True(t, n.Core.Ready())
	require.Zero(t, w.metric(n, "sections_fetched_total"))
}

// loseTwoMinutes returns a recovery that keeps none of the executors' checkpoints.
func (w *world) loseTwoMinutes() *wire.Network {
	restore := w.log.backup()
	for range 120 {
		w.load(20*time.Millisecond, 2)
		w.Run(time.Second)
	}
	w.Run(16 * time.Second)
	return w.recoverAt(restore)
}

// shelved lists the files with a prefix in an executor's folder "checkpoints".
func (w *world) shelved(n *sim.Node, prefix string) (paths []string) {
	names, _ := n.Disk.FS.List(sim.Dir + "/checkpoints")
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, prefix) {
			paths = append(paths, sim.Dir+"/checkpoints/"+name)
		}
	}
	return paths
}

func TestAChainWithLostSlotsGoesBackWithoutThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, sim.WithAdmin)
	first := w.sign("pay", payment{1, newcomer, 5}, 1)
	w.submit(0, first)
	w.Run(16 * time.Second)
	clear(w.shards)
	lost := spans.Set[wire.Slot]{spans.Of(0, w.log.head()-1)}
	restart := func() {
		for _, n := range w.executors() {
			n.Kill()
			n.LostSlots = lost
			require.NoError(t, n.Start())
		}
		w.Run(8 * time.Second)
	}
	restart()
	restore := w.log.backup()
	for range 2 { // a later start must not replace the early state
		for range 60 {
			w.load(20*time.Millisecond, 2)
			w.Run(time.Second)
		}
		restart()
	}
	era := w.recoverAt(restore)
	for _, n := range w.executors() {
		n.Teach(era)
	}
	w.Run(5 * time.Second)
	require.True(t, w.newcomerHas(1, 5))
}

func TestAStateOfLostSlotsIsKeptAndTakenOnlyByAForfeit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, sim.WithAdmin)
	w.loadAndSave()
	before := w.Network
	era := w.loseTwoMinutes()
	away, back := w.executor(1, 2), w.executor(1, 0)
	away.Kill()
	back.Teach(era)
	w.executor(1, 1).Teach(era)
	w.Run(5 * time.Second)
	require.Len(t, w.shelved(back, "lost-"), 1)

	folderOf := func(n *sim.Node, known *wire.Network) node.Config {
		return node.Config{Network: known, Self: n.ID, FS: n.Disk.FS, Dir: sim.Dir}
	}
	for n, path := range map[*sim.Node]string{away: "", back: w.shelved(back, "lost-")[0]} {
		_, _, err := recovery.Nominate(folderOf(n, era), path, false)
		require.ErrorIs(t, err, recovery.ErrLostState)
		c, _, err := recovery.Nominate(folderOf(n, era), path, true)
		require.NoError(t, err)
		require.Greater(t, c.Slot, era.EraBegan())
	}

	// The change may also have been made before the recovery, and be sent after it.
	c, _, err := recovery.Nominate(folderOf(back, before), w.shelved(back, "lost-")[0], false)
	require.NoError(t, err)
	require.True(t, w.RunUntil(time.Hour, func() bool { return w.log.head() > c.Slot }))
	w.act(wire.Change{Checkpoint: c})
	w.Run(8 * time.Second)
	require.ErrorIs(t, back.Err, recovery.ErrLostState)
}

func TestAnExecutorThatIsReadingItsDiskAgreesToNoEra(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, sim.WithAdmin)
	last, now := w.log.slots[w.log.head()-1][0], wire.TimeOf(w.Now())
	tooEarly := sim.Recovered(w.Network, wire.Era{
		Kept: wire.LogEnd{Final: wire.FinalHeader{Header: last.Header, Finality: last.Finality}}, Time: now, LostUntil: now,
	})
	w.loadAndSave()
	n := w.executor(1, 0)
	n.Kill()
	require.NoError(t, n.Start())
	for range 10 {
		n.Ask(new(wire.AskLogState), func(m wire.Message) {
			if state, ok := m.(*wire.LogState); ok {
				require.Greater(t, state.Slot, last.Header.Slot)
			}
		})
		n.Teach(tooEarly)
		w.Run(100 * time.Millisecond)
	}
	require.Equal(t, w.Network.Era(), n.Learnt().Era())
}

func TestAnExecutorTellsItsLastSlotWithWorkFromEmptyOnes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	n := w.executor(1, 0)
	ask := func(slot wire.Slot) (told wire.Slot) {
		n.Ask(&wire.AskLogState{Slot: slot}, func(m wire.Message) { told = m.(*wire.LogState).Slot })
		w.Run(100 * time.Millisecond)
		return told
	}
	before := w.log.head()
	w.load(time.Second, 2)
	w.Run(time.Second)
	after := w.log.head()
	for range 2 {
		w.Run(40 * time.Second)
		require.Greater(t, ask(0), after)
		require.Greater(t, ask(1), before)
		require.LessOrEqual(t, ask(1), after)
		n.Kill()
		require.NoError(t, n.Start())
	}
}

// The admins would otherwise empty a lost batch whose outcomes this executor has signed.
func TestAnExecutorTellsOfWorkThatItAnsweredForThoughACrashTookItsState(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	n := w.executor(1, 0)
	ask := func() (told *wire.LogState) {
		n.Ask(&wire.AskLogState{Slot: 1}, func(m wire.Message) { told = m.(*wire.LogState) })
		w.Run(100 * time.Millisecond)
		return told
	}
	w.load(time.Second, 2)
	w.Run(500 * time.Millisecond)
	worked := ask().Slot
	n.Crash()
	w.Filter = func(*sim.Node, *sim.Node, wire.Message) wire.Message { return nil }
	require.NoError(t, n.Start())
	w.Run(time.Second)
	require.Less(t, ask().Complete, worked)
	require.GreaterOrEqual(t, ask().Slot, worked)
}

// Deadlines and scheduled calls need no batch, so a restored executor runs them however far the sequencers' slots go.
func TestAnExecutorDoesNotTellOfATimerAsWork(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 2)
	for index := range uint8(3) {
		w.executor(2, index).Kill()
	}
	bundle := w.pay(1, 2)
	w.submit(0, bundle)
	w.Run(100 * time.Millisecond)
	ordered := w.log.head()
	w.Run(5 * time.Second)
	var told *wire.LogState
	w.executor(1, 0).Ask(&wire.AskLogState{Slot: 1}, func(m wire.Message) { told = m.(*wire.LogState) })
	w.Run(100 * time.Millisecond)
	require.Greater(t, told.Complete, w.Network.Params.Deadline)
	require.NotZero(t, told.Slot)
	require.LessOrEqual(t, told.Slot, ordered)
}
