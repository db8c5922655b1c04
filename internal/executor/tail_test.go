package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// notarizedEnd is the log's end as sequencers have it that do not know its last block as final.
func (w *world) notarizedEnd() wire.LogEnd {
	final, last := w.log.slots[w.log.head()-2][0], w.log.slots[w.log.head()-1][0].Header
	end := wire.LogEnd{Final: wire.FinalHeader{Header: final.Header, Finality: final.Finality}, Tail: []wire.BlockHeader{last}}
	ballot := wire.Ballot{Kind: wire.Notarize, View: last.View, Block: last.Hash()}.Digest(w.Network)
	for _, id := range w.Network.Sequencers().Nodes[:w.Network.Sequencers().Quorum] {
		end.Notarization.Votes = append(end.Notarization.Votes, wire.Endorsement{Index: id.Index, Signature: sim.Key(id).Sign(ballot)})
	}
	return end
}

// payInOneSlot is for a log that is halted.
func (w *world) payInOneSlot() {
	w.submit(0, w.sign("pay", payment{1, newcomer, 5}, 1))
	w.Run(10 * time.Millisecond)
	w.log.cut()
}

func TestAStateOfANotarizedBlockIsKeptOnlyIfTheEraHasThatBlock(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ ranOn, otherBlock bool }{
		"the log ended there":            {},
		"the lost log went on":           {ranOn: true},
		"the lost log had another block": {otherBlock: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 1, sim.WithAdmin)
			w.Run(time.Second)
			w.log.halted = true
			restore := w.log.backup()
			if w.payInOneSlot(); !c.otherBlock {
				restore = w.log.backup()
			}
			if w.Run(16 * time.Second); c.ranOn {
				w.payInOneSlot()
				w.Run(16 * time.Second)
			}
			for _, n := range w.executors() {
				require.EqualValues(t, w.log.head(), w.metric(n, "saved_slot"))
			}
			clear(w.shards)
			w.Filter = func(*sim.Node, *sim.Node, wire.Message) wire.Message { return nil }
			if restore(); c.otherBlock {
				w.log.cut()
			}
			end := w.notarizedEnd()
			require.Equal(t, !c.otherBlock, w.savedFor(end.Final.Header.Slot, end.Last().Hash()).Slot == w.log.head())
			era := w.recoverWith(end)
			w.Filter = nil
			for _, n := range w.executors() {
				n.Kill()
				n.Network = era
				require.NoError(t, n.Start())
			}
			w.log.halted = false
			w.Run(3 * time.Second)
			w.payInOneSlot()
			w.Run(time.Second)
			w.requireSameRoots(1)
			require.True(t, w.newcomerHas(1, 5))
			require.Equal(t, !c.otherBlock, w.newcomerHas(1, 10))
			require.False(t, w.newcomerHas(1, 11))
		})
	}
}

func (w *world) savedFor(final wire.Slot, tail ...sig.Hash) (told *wire.SavedState) {
	w.executor(1, 0).Ask(&wire.AskSavedState{Chain: 1, Final: final, Tail: tail}, func(m wire.Message) { told = m.(*wire.SavedState) })
	require.True(w.t, w.RunUntil(time.Second, func() bool { return told != nil }))
	return told
}

func TestAnExecutorGoesOnFromTheStateThatItHasNamed(t *testing.T) {
	t.Parallel()
	var named []wire.Slot
	for _, lostSeconds := range []int{1, 120} {
		w := newWorld(t, 1, 1, sim.WithAdmin)
		w.loadAndSave()
		restore, end, n := w.log.backup(), w.log.head(), w.executor(1, 0)
		for range lostSeconds {
			w.Run(time.Second)
			w.load(100*time.Millisecond, 1)
		}
		require.True(t, w.savedFor(end).Later)
		w.Run(16 * time.Second)
		told := w.savedFor(end)
		require.False(t, told.Later)

		w.Filter = func(*sim.Node, *sim.Node, wire.Message) wire.Message { return nil }
		n.Teach(w.recoverAt(restore))
		w.Run(2 * time.Second)
		n.Ask(new(wire.AskLogState), func(m wire.Message) { named = append(named, m.(*wire.LogState).Slot) })
		w.Run(100 * time.Millisecond)
		require.Equal(t, told.Slot, named[len(named)-1])
	}
	require.NotZero(t, named[0])
	require.Zero(t, named[1], "later checkpoints have deleted its files")
}

// A give-up would otherwise empty the lost batches of those slots, though the recovery has kept what clients were told of them.
func TestAnExecutorThatGoesBackStillTellsOfTheKeptSlotsThatItHadRun(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, sim.WithAdmin)
	w.loadAndSave()
	w.load(4*time.Second, 1)
	restore, worked, n := w.log.backup(), w.log.head(), w.executor(1, 0)
	w.loadAndSave()
	clear(w.shards)
	n.Network = w.recoverAt(restore)
	w.Filter = func(*sim.Node, *sim.Node, wire.Message) wire.Message { return nil }
	for range 2 {
		n.Kill()
		require.NoError(t, n.Start())
		w.Run(2 * time.Second)
		var told *wire.LogState
		n.Ask(&wire.AskLogState{Slot: 1}, func(m wire.Message) { told = m.(*wire.LogState) })
		w.Run(100 * time.Millisecond)
		require.Less(t, told.Complete, worked)
		require.Equal(t, worked, told.Slot)
	}
}
