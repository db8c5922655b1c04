package explorer

import (
	"context"
	"errors"
	"slices"
	"testing"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
)

// longPast has one outcome in each of 250 slots, whose id begins with its slot.
type longPast struct{ Source }

func (longPast) Recent(int, func(*gateway.Finished) bool) []gateway.Finished { return nil }

func (longPast) Listing(_ context.Context, _ wire.ChainID, wanted wire.Selection) (*gateway.ListingReply, error) {
	reply, slot := new(gateway.ListingReply), wire.Slot(250)
	listing := &reply.Listing.Statement
	if listing.AskListing = (wire.AskListing{Selection: wanted, Newest: slot}); wanted.Cursor.Slot != 0 {
		slot = wanted.Cursor.Slot - 1
	}
	for left := wanted.Limit; left > 0 && slot > 0; left, slot = left-1, slot-1 {
		listing.Next, listing.More = wire.Position{Slot: slot}, slot > 1
		reply.Data = codec.Append(reply.Data, &wire.Listed{Position: listing.Next, Outcome: wire.Outcome{ID: wire.ID{byte(slot)}}})
	}
	return reply, nil
}

// No node has an index of the first digits of ids.
func TestAnOldSubmissionIsFoundByItsFirstDigits(t *testing.T) {
	e := &explorer{network: network, source: longPast{}}
	finds := func(id wire.ID) bool { return slices.Contains(e.complete(t.Context(), id.String()[:8]), id.String()) }
	if !finds(wire.ID{240}) {
		t.Fatal("a recent one is not found")
	}
	var broken error
	if !finds(wire.ID{1}) {
		broken = errors.New("it needs all its digits")
	}
	knownbug.Shows(t, broken)
}

// A page's cost is bounded, and no node can list one account's outcomes of several chains by their ids.
func TestNoBundleIsOnTwoPagesHoweverCrowdedItsSlot(t *testing.T) {
	const bundles = 3000
	source := pasts{of: map[wire.ChainID][]wire.Position{}}
	for index := range uint32(bundles) {
		source.of[1] = append(source.of[1], wire.Position{Slot: 9, Index: bundles - index - 1})
	}
	source.of[2] = source.of[1]
	e := &explorer{network: network, source: source}
	var broken error
	if e.history(t.Context(), sig.PublicKey{1}, []chainVersion{{name: "chain-1"}, {name: "chain-2"}}, bookmark{}).Parted {
		broken = errors.New("the page ends inside the slot")
	}
	knownbug.Shows(t, broken)
}
