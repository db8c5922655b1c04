package executor_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func (w *shownWorld) signedAhead() (list []wire.Attestation) {
	for _, h := range w.heard {
		if r, ok := h.m.(*wire.Results); ok && h.from == w.n.ID && r.Attestation.Ahead() {
			list = append(list, r.Attestation)
		}
	}
	return list
}

// The executor dies after it has signed ahead, and before it hears that the block is final.
func TestChangedCodeCannotTakeBackAnOutcomeThatWasSignedAhead(t *testing.T) {
	t.Parallel()
	requireSignedAheadOutlasts(t, (*sim.Node).Kill)
	requireSignedAheadOutlasts(t, func(n *sim.Node) {
		require.True(t, n.Disk.Durable(n.Disk.ReadFile(sim.Dir+"/signed-ahead")))
		n.Crash()
	})
}

func requireSignedAheadOutlasts(t *testing.T, end func(*sim.Node)) {
	w := newShownWorld(t)
	onlyKnownHere := w.sign("slow", payment{}, 1)
	w.submit(0, onlyKnownHere)
	w.Run(10 * time.Millisecond)
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, final := m.(*wire.ProvenSlice); final && to == w.n {
			return nil
		}
		return m
	}
	w.log.cut()
	proposed := w.log.slots[w.log.head()-1][1]
	w.show(proposed)
	require.Len(t, w.signedAhead(), 1)
	require.Equal(t, proposed.Header.Hash(), w.signedAhead()[0].Block)

	end(w.n)
	w.Filter, w.log.halted, w.apps[w.n.ID] = nil, false, coins(0)
	require.NoError(t, w.n.Start())
	w.Run(time.Second)
	require.ErrorIs(t, w.n.Err, executor.ErrUnfaithful)
	require.ErrorContains(t, w.n.Err, "ahead")
}

func TestOutcomesOfADroppedBlockBindNoLaterProcess(t *testing.T) {
	t.Parallel()
	w := newShownWorld(t)
	w.forge(w.head(), w.slice(w.pay(1)), w.Now())
	require.Len(t, w.signedAhead(), 1)
	w.submit(0, w.pay(1), w.pay(1))
	w.restart()
}

func TestAForgedBlockMayNameAnyGateway(t *testing.T) {
	t.Parallel()
	w := newShownWorld(t)
	slice := w.slice(w.pay(1))
	slice.Batches[0].Header.Lane.Gateway = wire.MaxMembers - 1
	w.forge(w.head(), slice, w.Now())
	require.Empty(t, w.signedAhead())
	w.follow()
}

// The executor learns of the amendment from a peer, before its sequencer has withdrawn the block.
func TestABlockIsNotSignedAheadUnderAnAmendmentThatItLacks(t *testing.T) {
	t.Parallel()
	w := newShownWorld(t)
	w.forge(w.forge(w.head(), wire.Slice{}, w.Now()), w.slice(w.pay(1)), w.Now())
	require.Len(t, w.signedAhead(), 1)
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if from.ID.Role == wire.RoleSequencer {
			return nil
		}
		return m
	}
	w.act(wire.Change{Suspension: &wire.Suspension{Chain: 1, Suspended: true}})
	w.Run(200 * time.Millisecond)
	require.EqualValues(t, 2, w.metric(w.n, "ahead_forks_total"))
	require.Len(t, w.signedAhead(), 1)
}

// resolveAhead shows the primary a block with some submissions, and then one with their verdicts. It hears of neither as final.
func (w *shownWorld) resolveAhead(submissions ...*wire.Submission) (wroteNote bool) {
	w.submit(0, submissions...)
	w.Run(10 * time.Millisecond)
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, final := m.(*wire.ProvenSlice); final && to == w.n {
			return nil
		}
		return m
	}
	var notes []byte
	for range 2 {
		notes, w.heard = slices.Clone(w.n.Disk.ReadFile(sim.Dir+"/signed-ahead")), nil
		w.log.cut()
		w.show(w.log.slots[w.log.head()-1][1])
	}
	require.Len(w.t, w.signedAhead(), 1)
	return !bytes.Equal(notes, w.n.Disk.ReadFile(sim.Dir+"/signed-ahead"))
}

func TestAReportHoldsChangedCodeToOutcomesThatWereSignedAheadWithoutANote(t *testing.T) {
	t.Parallel()
	w := newShownWorld(t)
	require.False(t, w.resolveAhead(w.sign("pay", payment{To: bonusAccount, Amount: 1}, 1, 2)))
	signed := w.signedAhead()[0].Slot

	w.n.Crash()
	w.Filter, w.log.halted, w.heard, w.apps[w.n.ID] = nil, false, nil, coinsWithBonusFor(bonusAccount)
	require.NoError(t, w.n.Start())
	w.Run(time.Second)
	require.ErrorIs(t, w.n.Err, resolve.ErrDiverged)
	for _, h := range w.heard {
		if r, ok := h.m.(*wire.Results); ok && h.from == w.n.ID {
			require.Less(t, r.Attestation.Slot, signed)
		}
	}
}

func TestACallThatRunsWithTheVerdictsIsNotedBeforeItIsSignedAhead(t *testing.T) {
	t.Parallel()
	w := newShownWorld(t)
	credit, waits := payment{To: bonusAccount, Amount: 1}, payment{From: bonusAccount, Amount: 1}
	require.True(t, w.resolveAhead(w.sign("pay", credit, 1, 2), w.sign("pay", waits, 1)))
}

// bonusAccount is one that no other payment names.
const bonusAccount = 2 * accounts

// coinsWithBonusFor differs from coins(0) only for one account.
func coinsWithBonusFor(account uint32) *app.Application {
	return coinsPaying(1000, func(p payment) uint64 {
		if p.To == account {
			return p.Amount + 1
		}
		return p.Amount
	})
}
