package server

import (
	"context"
	"slices"
	"strings"

	"harborline.example/harborline/evm/server/jsonrpc"
)

// dryRuns shares those out, since gateways take all callers' for the server's. They first queue by their set of chains, so those
// that wait for a stopped chain are in no others' way.
type dryRuns struct {
	own     *jsonrpc.Places[callersRoute]
	byRoute *jsonrpc.Places[string]
	all     *jsonrpc.Turns
}

type callersRoute struct {
	caller jsonrpc.Caller
	route  string
}

func newDryRuns() *dryRuns {
	return &dryRuns{jsonrpc.NewPlaces[callersRoute](16), jsonrpc.NewPlaces[string](64), jsonrpc.NewTurns(512, 128)}
}

func (d *dryRuns) run(ctx context.Context, chains []string, work func() error) error {
	route := strings.Join(slices.Sorted(slices.Values(chains)), " ")
	return d.own.Run(ctx, callersRoute{jsonrpc.CallerOf(ctx), route}, func() error {
		return d.byRoute.Run(ctx, route, func() error { return d.all.Run(ctx, work) })
	})
}
