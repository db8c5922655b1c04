package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// giveUp loses the batches of a slot, and has the admins give them up. No chain takes them as empty.
func (w *changing) giveUp(slot wire.Slot) {
	usual := w.Filter
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if ask, ok := m.(*wire.AskShards); ok && slices.ContainsFunc(ask.Sections, func(s wire.SectionName) bool { return s.Slot == slot }) {
			return nil
		}
		return usual(from, to, m)
	}
	_, no := w.propose(wire.Change{Revision: 1, Loss: &wire.Loss{Spans: []wire.LostSpan{{First: slot, Last: slot}}}}, admin)
	require.Nil(w.t, no)
}

func TestABundleInAGivenUpBatchEndsThoughItsChainsAreSilent(t *testing.T) {
	t.Parallel()
	for name, silent := range map[string][]wire.ChainID{"one": {2}, "both": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			w := newChanging(t, defaultParams)
			for _, chain := range silent {
				w.isolate(w.Network.Executors(chain), true)
			}
			s := w.fresh(2*time.Second, add(1), add(2))
			first := w.submit(0, s)
			place := w.savedAt(first)
			if w.giveUp(place.Slot); len(silent) == 2 {
				place = wire.Place{}
			}
			w.requireAbort(s, w.await(6*time.Second, first), wire.Disputed, 0)
			require.Equal(t, place, first.last().Abort.Place)
			again := w.submit(1, s)
			require.Equal(t, first.last().Abort, w.await(3*time.Second, again).Abort)
			require.Equal(t, []gateway.Stage{gateway.Final}, again.stages())
		})
	}
}

func TestAGivenUpBatchHidesOnlyTheReasonsOfLaterCopies(t *testing.T) {
	w := newChanging(t, defaultParams)
	w.isolate(w.Network.Executors(2), true)
	before, after := w.fresh(time.Minute, add(1), add(2)), w.fresh(time.Minute, add(1), add(2))
	early := w.submit(0, before)
	w.savedAt(early)
	lost := w.savedAt(w.send(add(2)))
	late := w.submit(0, after)
	place := w.savedAt(late)
	w.giveUp(lost.Slot)
	w.requireAbort(before, w.await(6*time.Second, early), wire.TimedOut, 2)
	w.requireAbort(after, w.await(time.Second, late), wire.Disputed, 0)
	require.Equal(t, place, late.last().Abort.Place)
}

func TestACommitInAGivenUpBatchIsNotCalledAnAbort(t *testing.T) {
	w := newChanging(t, defaultParams)
	s, first := w.commitAsChainTwoDies()
	w.Run(time.Second) // for the first chain to run it
	w.giveUp(w.savedAt(first).Slot)
	w.commits(7*time.Second, first)
	ending, err := w.ending(s, first.last())
	require.NoError(t, err)
	_, err = ending.Settle(w)
	require.NoError(t, err)
}
