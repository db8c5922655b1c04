package proof

import (
	"context"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// GivenUpAt reports whether a slot's verified overview shows that the batch at a place was given up. It reads one only if a loss has followed.
func GivenUpAt(ctx context.Context, n *wire.Network, at wire.Place, overview func(context.Context, wire.Slot) (*wire.ProvenSlice, error)) bool {
	if n.LastLoss() <= at.Slot {
		return false
	}
	p, err := overview(ctx, at.Slot)
	return err == nil && slices.ContainsFunc(p.Slice.Batches, func(b wire.OrderedBatch) bool {
		return b.Index == at.Batch && Batch{&b, p}.GivenUp(n)
	})
}
