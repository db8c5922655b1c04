package server

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/server/jsonrpc"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/turns"
)

// dryRuns shares those out among callers, since gateways take all of them for the server's.
type dryRuns struct {
	turns *turns.DryRuns[jsonrpc.Caller]
}

func newDryRuns() *dryRuns { return &dryRuns{turns.NewDryRuns[jsonrpc.Caller]()} }

func (d *dryRuns) run(ctx context.Context, cost turns.Cost, work func() (used uint64, _ error)) error {
	err := d.turns.Run(ctx, jsonrpc.CallerOf(ctx), cost, work)
	if err != nil && errors.Is(err, ctx.Err()) {
		return jsonrpc.ErrBusy
	}
	return err
}

func routeOf(chains ...wire.ChainID) string { return fmt.Sprint(slices.Sorted(slices.Values(chains))) }

// costOf is that of a submission's dry run, in which even a lone transaction pays nothing. It also returns the legs' chains.
func costOf(n *client.Network, submission *client.Submission) (cost turns.Cost, _ []wire.ChainID, _ error) {
	var s wire.Submission
	if err := codec.Decode(submission.Bytes(), &s); err != nil {
		return cost, nil, err
	}
	chains := make([]wire.ChainID, len(s.Legs))
	for i := range s.Legs {
		chains[i] = s.Header.Legs[i].Chain
		cost.Gas = max(cost.Gas, n.UnpaidGas(chains[i], &s.Legs[i], true))
	}
	cost.Route = routeOf(chains...)
	return cost, chains, nil
}

// runOf does work that is a dry run of a submission.
func (d *dryRuns) runOf(ctx context.Context, n *client.Network, s *client.Submission, work func() (*client.DryRun, error)) error {
	cost, chains, err := costOf(n, s)
	if err != nil {
		return err
	}
	return d.run(ctx, cost, func() (uint64, error) {
		run, err := work()
		return turns.Used(n, chains, run), err
	})
}
