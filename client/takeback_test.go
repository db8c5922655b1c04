package client_test

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// takenBack has chain 1 run the slots after keptSlot again. An eraGateway then goes on showing their old outcomes, which the
// chain's history lacks.
func (r recoveries) takenBack() *wire.Network {
	checkpoint := &wire.Checkpoint{Chain: 1, Slot: keptSlot, NewResults: true}
	return r.first.Amended(wire.Amendment{Slot: finalSlot, Change: wire.Change{Revision: 1, Checkpoint: checkpoint}})
}

func TestNothingThatAChainHasTakenBackVerifies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecoveries()
		c := new(eraGateway).dial(t, r.first, r.takenBack())
		_, err := c.Lookup(t.Context(), client.ID{}, "chain-1")
		require.Equal(t, client.CodeUnverified, client.CodeOf(err))
		_, err = c.Read(t.Context(), client.ReadOptions{Exactly: keptSlot + 1}, client.Query{Chain: "chain-1", Name: "balance"})
		require.Equal(t, client.CodeSlotTooOld, client.CodeOf(err))
		var slots []client.Slot
		for span, err := range c.Events(t.Context(), "chain-1", keptSlot-1) {
			require.NoError(t, err)
			for _, o := range span.Outcomes {
				slots = append(slots, o.Slot)
			}
			if span.Until == finalSlot {
				break
			}
		}
		require.Equal(t, []client.Slot{keptSlot - 1, keptSlot}, slots)
	})
}

func TestACursorFromBeforeATakebackIsRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecoveries()
		cursor := func(slot, seen client.Slot) string {
			return wire.Cursor{Position: wire.Position{Slot: slot}, Era: wire.Shorten(r.first.ID), Seen: seen, Block: 1}.String()
		}
		resume := wire.Cursor{Position: wire.Position{Slot: keptSlot + 1}, Era: wire.Shorten(r.first.ID), Block: wire.ShortHash(finalSlot - 1)}
		back := &client.Rollback{Kept: keptSlot, Cursor: resume.String()}
		for from, want := range map[string]*client.Rollback{
			cursor(keptSlot+2, finalSlot-1): back, cursor(keptSlot+1, finalSlot-1): nil, cursor(keptSlot+2, finalSlot): nil, back.Cursor: nil,
		} {
			ctx, cancel := context.WithCancel(t.Context())
			next, stop := iter.Pull2(new(eraGateway).dial(t, r.first, r.takenBack()).Follow(ctx, "chain-1", from))
			_, followed, _ := next()
			cancel()
			stop()
			c := new(eraGateway).dial(t, r.first, r.takenBack())
			_, listed := c.History(t.Context(), "chain-1", client.HistoryOptions{Cursor: from, OldestFirst: true})
			for _, err := range []error{followed, listed} {
				require.Equal(t, want, client.RollbackOf(err), "%s: %v", from, err)
				require.Equal(t, want == nil, err == nil, "%s: %v", from, err)
			}
		}
	})
}

func TestTheCursorOfARollbackIsRolledBackByADeeperTakeback(t *testing.T) {
	r := newRecoveries()
	start := wire.Cursor{Position: wire.Position{Slot: finalSlot}, Era: wire.Shorten(r.first.ID), Seen: finalSlot - 1, Block: 1, Whole: true}
	for _, n := range []*wire.Network{r.takenBack(), r.next(wire.Era{})} {
		cursor := start
		for kept := client.Slot(keptSlot); kept > keptSlot-3; kept-- {
			back := n.RollbackOn(1, cursor)
			require.NotNil(t, back)
			require.Equal(t, kept, back.Kept)
			var err error
			cursor, err = wire.ParseCursor(back.Cursor)
			require.NoError(t, err)
			require.Nil(t, n.RollbackOn(1, cursor))
			deeper := wire.Change{Revision: n.LineupRevision() + 1, Checkpoint: &wire.Checkpoint{Chain: 1, Slot: kept - 1, NewResults: true}}
			n = n.Amended(wire.Amendment{Slot: 2*finalSlot - kept, Change: deeper})
		}
	}
}

// The slots that a recovery keeps have their first results again if it loses the change that took those back.
func TestARecoveryThatLosesATakebackRollsItsSlotsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sound = keptSlot - 3
		r := newRecoveries()
		checkpoint := &wire.Checkpoint{Chain: 1, Slot: sound, NewResults: true}
		lost := new(eraGateway).dial(t, r.first, r.first.Amended(wire.Amendment{Slot: finalSlot, Change: wire.Change{Revision: 1, Checkpoint: checkpoint}}))
		page, err := lost.History(t.Context(), "chain-1", client.HistoryOptions{OldestFirst: true})
		require.NoError(t, err)
		void := map[string]bool{page.Next: true}
		for _, slot := range []client.Slot{sound, sound + 1, keptSlot + 1} {
			cursor, err := cursorAfter(lost.Events(t.Context(), "chain-1", slot), slot)
			require.NoError(t, err)
			void[cursor] = slot > sound
		}
		for cursor, isVoid := range void {
			c := new(eraGateway).dial(t, r.first, r.next(wire.Era{}))
			_, followed := cursorAfter(c.Follow(t.Context(), "chain-1", cursor), finalSlot)
			_, listed := c.History(t.Context(), "chain-1", client.HistoryOptions{Cursor: cursor, OldestFirst: true})
			for _, err := range []error{followed, listed} {
				if back := client.RollbackOf(err); isVoid {
					require.NotNil(t, back, "%s: %v", cursor, err)
					require.EqualValues(t, sound, back.Kept, cursor)
					_, err = cursorAfter(c.Follow(t.Context(), "chain-1", back.Cursor), finalSlot)
				}
				require.NoError(t, err, cursor)
			}
		}
	})
}

func TestTheCursorOfARollbackNamesTheTakebacksThatStand(t *testing.T) {
	second := wire.Change{Revision: 2, Checkpoint: &wire.Checkpoint{Chain: 1, Slot: finalSlot + 1, NewResults: true}}
	once := newRecoveries().takenBack()
	twice := once.Amended(wire.Amendment{Slot: finalSlot + 5, Change: second})
	from := wire.Cursor{Position: wire.Position{Slot: finalSlot + 4}, Era: wire.Shorten(once.ID), Seen: finalSlot + 3, Block: 1}
	want := wire.Cursor{Position: wire.Position{Slot: finalSlot + 2}, Era: from.Era, Block: wire.ShortHash(from.Seen)}
	for _, taken := range []wire.Redos{once.Takebacks(1), nil} {
		require.Equal(t, &wire.Rollback{Kept: finalSlot + 1, Cursor: want.Under(once.Takebacks(1)).String()}, twice.RollbackOn(1, from.Under(taken)))
	}
}

func TestACursorOfRelease4IsRolledBackByALostTakeback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := recoveries{sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 2, Chains: 1, Executors: 3}, sim.WithAdmin)}
		own, err := cursorAfter(new(eraGateway).dial(t, r.first, r.first).Events(t.Context(), "chain-1", keptSlot-1), keptSlot-1)
		require.NoError(t, err)
		sawUntil := func(seen client.Slot) string {
			return fmt.Sprintf("%d-%016x-%d-%016x", keptSlot, wire.Shorten(r.first.ID), seen, 1)
		}
		for cursor, mayBeVoid := range map[string]bool{own: false, sawUntil(keptSlot): false, sawUntil(keptSlot + 1): true} {
			c := new(eraGateway).dial(t, r.first, r.next(wire.Era{}))
			_, followed := cursorAfter(c.Follow(t.Context(), "chain-1", cursor), finalSlot)
			_, listed := c.History(t.Context(), "chain-1", client.HistoryOptions{Cursor: cursor, OldestFirst: true})
			for _, err := range []error{followed, listed} {
				if back := client.RollbackOf(err); mayBeVoid {
					require.NotNil(t, back, "its follower keeps the void results")
					require.Zero(t, back.Kept)
					_, err = cursorAfter(c.Follow(t.Context(), "chain-1", back.Cursor), finalSlot)
				}
				require.NoError(t, err)
			}
		}
	})
}

func TestACursorOfRelease4IsRolledBackByALostTakebackUnderItsRules(t *testing.T) {
	r := newRecoveries()
	recovered := r.next(wire.Era{})
	require.False(t, recovered.Rules().Since5())
	old := wire.Cursor{Position: wire.Position{Slot: keptSlot}, Era: wire.Shorten(r.first.ID), Seen: finalSlot, Block: 1}
	require.NotNil(t, recovered.RollbackOn(1, old.Under(wire.Redos{{From: keptSlot - 2, Through: finalSlot}})))
	back := recovered.RollbackOn(1, old)
	require.NotNil(t, back, "its follower keeps the void results")
	require.Zero(t, back.Kept)
	require.Nil(t, recovered.RollbackOn(1, r.first.CursorOn(1, old)), "this release's cursor says that there was no takeback")
}

func TestALookupInAGivenUpBatchEndsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newRecoveries().first
		lookUp := func(lost wire.LostBatch) error {
			loss := wire.Amendment{Slot: finalSlot, Change: wire.Change{Revision: 1, Loss: &wire.Loss{Batches: []wire.LostBatch{lost}}}}
			g := &eraGateway{reason: wire.Reason{Cause: wire.TimedOut}}
			_, err := g.dial(t, first, first.Amended(loss)).Lookup(t.Context(), client.ID{}, "chain-1")
			return err
		}
		began := time.Now()
		err := lookUp(wire.LostBatch{Slot: place.Slot})
		require.Equal(t, client.CodeOutcomeUnknown, client.CodeOf(err), err)
		require.ErrorContains(t, err, "chain-1 says that it aborted, but its batch was given up")
		require.Less(t, time.Since(began), time.Second)
		require.Equal(t, client.CodeUnverified, client.CodeOf(lookUp(wire.LostBatch{Slot: place.Slot, Root: client.Hash{1}})), "another batch is read")
	})
}
