package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestAReplicatorFollowsAndAnswersWithoutAKey(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 2)
	n := w.executor(1, 0)
	n.Kill()
	w.keyless = n.ID
	require.NoError(t, n.Start())
	for _, s := range w.load(time.Second, 5) {
		w.outcome(0, s)
	}
	for _, h := range w.heard {
		_, isResults := h.m.(*wire.Results)
		require.False(t, isResults && h.from == n.ID)
	}
	w.requireSameRoots(1)
	require.True(t, n.Core.Ready())
}

// The observer saves a false outcome, and takes a snapshot before any root or report shows it to be false.
func TestASnapshotMakesNoFalseOutcomeFinal(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n := w.executor(1, 0)
	n.Kill()
	w.keyless, w.apps[n.ID] = n.ID, coins(1)
	require.NoError(t, n.Start())
	getsSections, getsSnapshot, getsHistory := true, false, false
	var falseSlot wire.Slot
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		passes := true
		switch m := m.(type) {
		case *wire.Push, *wire.Shards:
			passes = getsSections
		case *wire.Snapshot:
			passes = getsSnapshot
		case *wire.SignedRoot:
			passes = getsSnapshot && m.Slot > falseSlot+20
		case *wire.Records:
			passes = getsHistory
		}
		if to == n && !passes {
			return nil
		}
		return m
	}
	w.Run(time.Second)
	overdraft := w.sign("pay", payment{accounts, 0, 6}, 1) // which the bonus covers
	w.submit(0, w.sign("pay", payment{0, accounts, 5}, 1), overdraft)
	falseSlot = w.outcome(0, overdraft).attestation.Slot
	getsSections = false
	for range 25 {
		var batch []*wire.Submission
		for range 900 {
			batch = append(batch, w.sign("pay", payment{w.Rand.Uint32N(accounts), w.Rand.Uint32N(5000), 1}, 1))
		}
		w.submit(0, batch...)
		w.Run(200 * time.Millisecond)
	}
	w.Run(15 * time.Second)
	question := &wire.AskSpan{From: 1, Until: falseSlot}
	truth := ask[*wire.SpanShare](w, w.executor(1, 1), question).Data
	require.NotEqual(t, truth, ask[*wire.SpanShare](w, n, question).Data)

	getsSnapshot = true
	require.True(t, w.RunUntil(20*time.Second, func() bool { return w.metric(n, "snapshots_total") > 0 }))
	w.Run(time.Second)
	require.Greater(t, n.Core.(executor.Observer).Agreed(), falseSlot)
	ask[*wire.SpanMissing](w, n, question)

	getsHistory = true
	w.awaitHistory(n)
	require.Equal(t, truth, ask[*wire.SpanShare](w, n, question).Data)
}

// History is saved ahead of the state, so a crash can leave outcomes that no later root vouches for.
func TestAnObserverForgetsTheOutcomesPastItsState(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.executor(1, 0)
	n.Kill()
	w.keyless, w.apps[n.ID] = n.ID, coins(1)
	require.NoError(t, n.Start())
	w.Run(time.Second)
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if to == n && from.ID.Role == wire.RoleExecutor {
			return nil
		}
		return m
	}
	overdraft := w.sign("pay", payment{accounts, 0, 6}, 1)
	w.submit(0, w.sign("pay", payment{0, accounts, 5}, 1), overdraft)
	question := &wire.AskSpan{From: 1, Until: w.outcome(0, overdraft).attestation.Slot}
	told := ask[*wire.SpanShare](w, n, question).Data
	require.NoError(t, n.Core.Close())
	n.Kill()
	truth := ask[*wire.SpanShare](w, w.executor(1, 1), question).Data
	require.NotEqual(t, truth, told)

	require.NoError(t, n.Disk.FS.RemoveAll(sim.Dir+"/chain"))
	w.Filter, w.apps[n.ID] = nil, coins(0)
	require.NoError(t, n.Start())
	w.Run(300 * time.Millisecond)
	require.Equal(t, truth, ask[*wire.SpanShare](w, n, question).Data)
}

func TestAnObserverGoesOnAfterItsSlowClockIsPutRight(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n := w.executor(1, 0)
	n.Kill()
	s := w.pay(1)
	w.submit(0, s)
	w.outcome(0, s)
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		_, isSection := m.(*wire.Shards)
		if probe, ok := m.(*wire.AskSlice); (ok && from == n && probe.Slot == 0) || (isSection && to.Skew != 0) {
			return nil // no gateway tells an observer which slot is the newest
		}
		return m
	}
	w.keyless, n.Skew = n.ID, -time.Hour
	require.NoError(t, n.Start())
	w.Run(2 * time.Second)
	n.Skew = 0
	w.Run(10 * time.Second)
	require.True(t, n.Core.Ready())
	s = w.pay(1)
	w.submit(0, s)
	slot := w.outcome(0, s).attestation.Slot
	w.Run(time.Second)
	require.Greater(t, w.roots(n).Head, slot)
}

func TestAnObserverNeedsSignaturesOnlyForWhatItsProgramDid(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 1)
	n := w.executor(1, 0)
	n.Kill()
	w.keyless = n.ID
	require.NoError(t, n.Start())
	w.Run(time.Second)
	pay := func() wire.Slot {
		s := w.pay(1)
		w.submit(0, s)
		return w.outcome(0, s).attestation.Slot
	}
	signed := pay()
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if root, ok := m.(*wire.SignedRoot); ok && root.Slot > signed {
			return nil
		}
		return m
	}
	w.Run(10 * time.Second)
	present := w.log.head()
	w.Run(3 * time.Second)
	require.GreaterOrEqual(t, executor.Reached(n.Core), present, "the chain's own report holds it up")

	unsigned := pay()
	w.Run(10 * time.Second)
	require.Less(t, executor.Reached(n.Core), unsigned)
}
