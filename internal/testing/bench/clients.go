package bench

import (
	"context"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/testing/bench/crowd"
	"harborline.example/harborline/internal/testing/bench/record"
)

// gatherCrowd connects the workload's clients. Of several generators, the first has them all.
func (b *run) gatherCrowd(ctx context.Context, c *client.Client) (*crowd.Crowd, error) {
	if !b.hasCrowd() {
		return new(crowd.Crowd), nil
	}
	b.log("connecting %d clients", b.workload.Clients)
	newest, err := c.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	return crowd.Gather(ctx, b.network, b.network.CursorAt(newest), b.source.Crowd(b.workload.Clients))
}

func (b *run) hasCrowd() bool { return b.workload.Clients > 0 && b.Part.Index == 0 }

// disperseCrowd completes the record, once it has every outcome.
func (b *run) disperseCrowd(ctx context.Context, c *client.Client, clients *crowd.Crowd, rec *record.Record, start time.Time) error {
	if !b.hasCrowd() {
		return nil
	}
	b.log("collecting what the clients got")
	last, err := c.Refresh(ctx)
	if err == nil {
		rec.Watchers, err = clients.Disperse(last, start)
	}
	return err
}
