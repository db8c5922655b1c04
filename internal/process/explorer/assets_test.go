package explorer

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
)

var saver = sig.PublicKey{1}

// savings is a history with one outcome of the saver in each slot, which may name an asset.
type savings struct {
	Source
	newest   wire.Slot
	assets   map[wire.Slot]string
	down     bool
	listings int
}

func (s *savings) Listing(_ context.Context, _ wire.ChainID, wanted wire.Selection) (*gateway.ListingReply, error) {
	if s.listings++; s.down {
		return nil, errors.New("down")
	}
	reply := new(gateway.ListingReply)
	l := &reply.Listing.Statement
	l.AskListing, l.Next = wire.AskListing{Selection: wanted, Newest: s.newest}, wanted.Cursor
	if l.Next.Slot == 0 {
		l.Next.Slot = s.newest + 1
	}
	for range wanted.Limit {
		slot, step := l.Next.Slot-1, wire.Slot(0)
		if wanted.OldestFirst {
			slot, step = l.Next.Slot, 1
		}
		if l.More = slot >= 1 && slot <= s.newest; !l.More {
			break
		}
		event := wire.Event{Name: "paid", Data: fmt.Appendf(nil, `{"to":"%s","asset":%q}`, saver, s.assets[slot])}
		reply.Data, l.Next.Slot = codec.Append(reply.Data, &wire.Listed{Outcome: wire.Outcome{Events: []wire.Event{event}}}), slot+step
	}
	return reply, nil
}

func TestAnAssetIsFoundHoweverLongTheHistory(t *testing.T) {
	source := &savings{newest: 3000, assets: map[wire.Slot]string{1: "first@1", 1500: "middle@1", 3000: "last@1"}}
	e := &explorer{network: network, source: source}
	search := func() []string {
		for range 10 {
			source.listings = 0
			found, whole := e.assetsOf(t.Context(), saver, "chain-1")
			require.LessOrEqual(t, source.listings, 2*assetListings)
			if whole {
				return found.assets
			}
		}
		return nil
	}
	require.Equal(t, []string{"first@1", "last@1", "middle@1"}, search())

	source.newest, source.assets[3001], source.assets[5000] = 5000, "next@1", "newest@1"
	all := []string{"first@1", "last@1", "middle@1", "newest@1", "next@1"}
	require.Equal(t, all, search())
	require.Equal(t, all, search())
	require.Equal(t, 1, source.listings, "what has been read is not read again")

	source.down = true
	found, whole := e.assetsOf(t.Context(), saver, "chain-1")
	require.Equal(t, all, found.assets)
	require.False(t, whole)
}

func TestASearchSaysWhenThereAreTooManyAssets(t *testing.T) {
	source := &savings{assets: map[wire.Slot]string{}}
	e := &explorer{network: network, source: source}
	for slot := wire.Slot(1); slot <= maxChainAssets+1; slot++ {
		source.newest, source.assets[slot] = slot, fmt.Sprintf("a%d@1", slot)
		found, _ := e.assetsOf(t.Context(), saver, "chain-1")
		require.Len(t, found.assets, min(int(slot), maxChainAssets))
		require.Equal(t, slot > maxChainAssets, found.tooMany)
	}
}
