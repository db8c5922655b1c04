package executor_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// All replicas get the changed program at once, so none is left to outvote the others.
func TestReplayUnderChangedCodeStopsBeforeItAnswers(t *testing.T) {
	t.Parallel()
	for name, changed := range map[string]*app.Application{"a call": coins(1), "genesis": coinsFrom(1001, 0)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 4, 1)
			tx, replicas := w.sign("pay", payment{0, 1, 5}, 1), w.Network.Executors(1).Nodes
			w.submit(0, tx)
			final := w.outcome(0, tx).attestation
			w.Run(time.Second)
			w.heard = nil
			for _, id := range replicas {
				w.Node(id).Wipe()
				w.apps[id] = changed
				require.NoError(t, w.Node(id).Start())
			}
			w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message { // holds back the report that tells
				if p, ok := m.(*wire.ProvenSlice); ok && len(p.Slice.Reports) > 0 {
					return nil
				}
				return m
			}
			read := wire.Read{Slot: final.Slot, Question: wire.Question{Query: "balance", Args: []byte(`{"To":1}`)}}
			for i := range 200 {
				if i == 100 {
					w.Filter = nil
				}
				w.gateway(1).Send(&wire.AskReads{Reads: []wire.Read{read}}, replicas...)
				w.gateway(1).Send(&wire.AskOutcomes{IDs: []wire.Wanted{{ID: tx.Header.ID()}}}, replicas...)
				w.Run(20 * time.Millisecond)
			}
			for _, h := range w.heard {
				switch m := h.m.(type) {
				case *wire.Results:
					require.Fail(t, "an outcome was signed anew", "%+v, after %+v", m.Attestation, final)
				case *wire.Answers:
					require.NotEqual(t, wire.ReadServed, m.Answers[0].Status, "%s", m.Answers[0].Reading.Result)
				}
			}
			for _, id := range replicas {
				require.ErrorIs(t, w.Node(id).Err, resolve.ErrDiverged)
				w.apps[id] = coins(0) // nothing wrong has reached the disk, so the right program is enough
				require.NoError(t, w.Node(id).Start())
			}
			w.Run(time.Second)
			answers := ask[*wire.Answers](w, w.executor(1, 0), &wire.AskReads{Reads: []wire.Read{read}})
			require.Equal(t, final.Root, answers.Answers[0].Reading.Root)
		})
	}
}

// The executors die between an answer and the report that would vouch for it, as they do when a call loops.
func TestChangedCodeCannotTakeBackAnUnreportedOutcome(t *testing.T) {
	t.Parallel()
	requireOutcomeOutlasts(t, (*sim.Node).Kill, nil)
}

func TestNorCanItAfterAPowerCut(t *testing.T) {
	t.Parallel()
	requireOutcomeOutlasts(t, (*sim.Node).Crash, nil)
}

func requireOutcomeOutlasts(t *testing.T, end func(*sim.Node), fault func(errorfs.Op) error) {
	w := newWorld(t, 4, 1)
	for _, n := range w.executors() {
		n.DiskFault = fault
	}
	tx, replicas := w.sign("pay", payment{0, 1, 5}, 1), w.Network.Executors(1).Nodes
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.ReportShare); ok {
			return nil
		}
		return m
	}
	w.submit(0, tx)
	final := w.outcome(0, tx).attestation
	restart := func(application *app.Application) {
		for _, id := range replicas {
			end(w.Node(id))
			w.Node(id).DiskFault, w.apps[id] = nil, application
			require.NoError(t, w.Node(id).Start())
		}
	}
	w.Run(20 * time.Millisecond)
	restart(coins(1))
	w.heard, w.Filter = nil, nil
	read := wire.Read{Slot: final.Slot, Question: wire.Question{Query: "balance", Args: []byte(`{"To":1}`)}}
	for range 100 {
		w.gateway(1).Send(&wire.AskReads{Reads: []wire.Read{read}}, replicas...)
		w.Run(20 * time.Millisecond)
	}
	for _, h := range w.heard {
		if m, ok := h.m.(*wire.Answers); ok {
			require.NotEqual(t, wire.ReadServed, m.Answers[0].Status, "%s", m.Answers[0].Reading.Result)
		}
	}
	for _, id := range replicas {
		require.ErrorIs(t, w.Node(id).Err, executor.ErrUnfaithful)
	}
	restart(coins(0))
	w.Run(time.Second)
	answers := ask[*wire.Answers](w, w.executor(1, 0), &wire.AskReads{Reads: []wire.Read{read}})
	require.Equal(t, final.Root, answers.Answers[0].Reading.Root)
}

func TestNoOutcomeIsToldBeforeItsNoteIsSynced(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		w := newWorld(t, seed, 1)
		n := w.executor(1, 0)
		w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
			if _, ok := m.(*wire.ReportShare); ok {
				return nil
			}
			return m
		}
		first := w.sign("pay", payment{0, 1, 5}, 1)
		w.submit(0, first)
		w.outcome(0, first)
		w.Run(100 * time.Millisecond)
		w.requireTold(n, first)
		w.Run(50 * time.Millisecond)
		if w.metric(n, "saved_slot") > 0 {
			continue // a checkpoint has the first call, so no changed code runs it
		}
		n.CrashAtSync() // which may tear the note, but not the one before
		late := w.pay(1)
		w.submit(0, late)
		require.False(t, slices.ContainsFunc(w.outcome(0, late).by, func(e wire.Endorsement) bool { return e.Index == 0 }))
		w.Run(20 * time.Millisecond)
		require.False(t, n.Up())
		w.apps[n.ID] = coins(1)
		require.NoError(t, n.Start())
		w.Run(time.Second)
		require.ErrorIs(t, n.Err, executor.ErrUnfaithful, "seed %d", seed)
	}
}

func TestChangedCodeCannotTakeBackAnOutcomeThatFoundNoRoomForItsNote(t *testing.T) {
	t.Parallel()
	requireOutcomeOutlasts(t, (*sim.Node).Crash, sim.Failing(errorfs.OpFileWriteAt, syscall.ENOSPC))
}

func TestAnExecutorThatCannotEvenRenameItsNoteAnswersOnceItCan(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, tx := w.executor(1, 0), w.pay(1)
	n.DiskFault = noRoomAtAll
	w.submit(0, tx)
	w.Run(100 * time.Millisecond)
	w.gateway(0).Send(&wire.TakeOver{}, w.Network.Executors(1).Nodes...) // as a real one does, since the standby may be at rest
	told := w.outcome(0, tx)
	w.Run(2500 * time.Millisecond)
	require.NoError(t, n.Err)
	require.Len(t, told.by, 2)
	n.DiskFault = nil
	w.Run(time.Second)
	require.Len(t, told.by, 3)
	w.requireSameRoots(1)
}

func TestAReadOfASlotThatHasRunWaitsForItsNote(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, tx := w.executor(1, 0), w.sign("pay", payment{0, 1, 5}, 1)
	var answers []wire.Answer
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if m, ok := m.(*wire.Answers); ok {
			answers = append(answers, m.Answers...)
		}
		return m
	}
	n.DiskFault = noRoomAtAll
	w.submit(0, tx)
	read := wire.Read{Slot: w.outcome(0, tx).attestation.Slot, Question: wire.Question{Query: "balance", Args: []byte(`{"To":1}`)}}
	w.gateway(0).Send(&wire.AskReads{Reads: []wire.Read{read}}, n.ID)
	w.Run(300 * time.Millisecond)
	require.Empty(t, answers)
	n.DiskFault = nil
	w.Run(time.Second)
	w.Filter = nil
	require.Len(t, answers, 1)
	require.Equal(t, read.Slot, answers[0].Reading.Slot)
	read.Time = answers[0].Reading.Time
	require.Equal(t, ask[*wire.Answers](w, w.executor(1, 2), &wire.AskReads{Reads: []wire.Read{read}}).Answers[0].Reading, answers[0].Reading)
}
