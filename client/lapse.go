package client

import (
	"context"

	"harborline.example/harborline/internal/protocol/wire"
)

// withLapse adds the proof that a change needs if it makes a chain take lost batches as empty. It goes by one gateway's newest
// slot, so that this gateway refuses the change only if it is early.
func (c *Client) withLapse(ctx context.Context, l *link, change *SignedChange) (*SignedChange, error) {
	if change.Change.Loss == nil && change.Change.Checkpoint == nil {
		return change, nil
	}
	newest, err := c.registry.refresh(ctx, l)
	through, deadline := c.network.NeedsLapse(&change.Change), c.network.Params.Deadline
	if err != nil || through == 0 || through > newest {
		return change, err
	}
	var headers [2]wire.FinalHeader
	for i, slot := range [...]Slot{through, newest - min(newest-1, deadline)} {
		o, err := c.Overview(ctx, slot)
		if err != nil {
			return nil, err
		}
		headers[i] = wire.FinalHeader{Header: o.Header, Finality: o.Finality}
	}
	proven := *change
	proven.Lapse = wire.NewLapse(headers[0], headers[1])
	return &proven, nil
}
