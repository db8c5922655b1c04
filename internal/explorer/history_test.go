package explorer

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// pasts has each chain's outcomes of one account, newest first. Chain 2 cuts its pages short.
type pasts struct {
	Source
	of map[wire.ChainID][]wire.Position
}

func (p pasts) Listing(_ context.Context, chain wire.ChainID, wanted wire.Selection) (*gateway.ListingReply, error) {
	if p.of[chain] == nil {
		return nil, errors.New("down")
	}
	reply, room := new(gateway.ListingReply), wanted.Limit/uint32(chain*chain)
	listing := &reply.Listing.Statement
	listing.AskListing = wire.AskListing{Selection: wanted, Newest: 60}
	for _, at := range p.of[chain] {
		if wanted.Cursor.Slot != 0 && at.Compare(wanted.Cursor) >= 0 {
			continue
		}
		if listing.More = room == 0; listing.More {
			break
		}
		reply.Data, listing.Next, room = codec.Append(reply.Data, &wire.Listed{Position: at}), at, room-1
	}
	return reply, nil
}

func TestPagesOfHistoryHaveEachChainsOutcomesOnce(t *testing.T) {
	source, chains := pasts{of: map[wire.ChainID][]wire.Position{}}, []chainVersion{{name: "chain-1"}, {name: "chain-2"}}
	var want, got []mark
	for slot := wire.Slot(60); slot > 0; slot-- {
		for _, chain := range []wire.ChainID{2, 1} {
			for index := uint32(slot) % (2 + uint32(chain)) * uint32(slot/20); index > 0; index-- {
				at := wire.Position{Slot: slot, Index: index - 1}
				source.of[chain], want = append(source.of[chain], at), append(want, mark{at, chain})
			}
		}
	}
	e := &explorer{network: network, source: source}
	for before, more := (mark{}), true; more; more = before.Slot != 0 {
		page := e.history(t.Context(), sig.PublicKey{1}, chains, before)
		require.LessOrEqual(t, len(page.Rows), accountRows)
		for _, row := range page.Rows {
			got = append(got, row.mark)
		}
		var err error
		before, err = parseMark(page.Older)
		require.NoError(t, err)
	}
	require.Equal(t, want, got)

	delete(source.of, 2)
	page := e.history(t.Context(), sig.PublicKey{1}, chains, mark{})
	require.Equal(t, []string{"chain-2"}, page.Silent)
	require.False(t, slices.ContainsFunc(page.Rows, func(r historyRow) bool { return r.Chain != "chain-1" }))
	require.Len(t, page.Rows, accountRows)
}

func TestNoBundleIsOnTwoPages(t *testing.T) {
	source := pasts{of: map[wire.ChainID][]wire.Position{}}
	for slot := wire.Slot(60); slot > 0; slot-- {
		source.of[1], source.of[2] = append(source.of[1], wire.Position{Slot: slot}), append(source.of[2], wire.Position{Slot: slot})
	}
	e, rows := &explorer{network: network, source: source}, 0
	for before, more := (mark{}), true; more; more = before.Slot != 0 {
		page := e.history(t.Context(), sig.PublicKey{1}, []chainVersion{{name: "chain-1"}, {name: "chain-2"}}, before)
		require.Zero(t, len(page.Rows)%2)
		rows += len(page.Rows)
		var err error
		before, err = parseMark(page.Older)
		require.NoError(t, err)
	}
	require.Equal(t, 120, rows)
}
