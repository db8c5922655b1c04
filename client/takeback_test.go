package client_test

import (
	"context"
	"iter"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/wire"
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
		back := &client.Rollback{Kept: keptSlot, Cursor: r.first.CursorAt(keptSlot + 1)}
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
