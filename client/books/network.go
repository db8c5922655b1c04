package books

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
)

// Audit is Count on a running network, at a recent slot. It examines the named chains, or else all, and verifies all that it reads.
// It follows each one's history from the first slot, and takes any account that has signed there or that an event names.
func Audit(ctx context.Context, c *client.Client, asset bank.Asset, only ...string) (*Report, error) {
	home, err := asset.Home()
	if asset != "" && err != nil {
		return nil, err
	}
	a := auditor{client: c, asset: asset}
	if a.slot, err = c.Refresh(ctx); err != nil {
		return nil, err
	}
	for id, n := app.ChainID(1), c.Network(); n.HasChain(id); id++ {
		chain := &census{Chain: Chain{ID: id, Name: n.Chain(id).Name}, cursor: "1", found: map[app.Account]bool{}}
		if len(only) == 0 || id == home || slices.Contains(only, chain.Name) {
			chain.Ask = func(query string, args any) ([]byte, error) { return a.ask(ctx, chain.Name, query, args) }
		}
		a.chains = append(a.chains, chain)
	}
	// The first pass can take longer than a slot's state is kept, so a short one follows it.
	if err := a.catchUp(ctx); err != nil {
		return nil, err
	}
	if a.slot, err = c.Refresh(ctx); err != nil {
		return nil, err
	}
	if err := a.catchUp(ctx); err != nil {
		return nil, err
	}
	var chains []Chain
	for _, chain := range a.chains {
		chain.Accounts = slices.Collect(maps.Keys(chain.found))
		chains = append(chains, chain.Chain)
	}
	report, err := count(asset, chains, parallelChains)
	if err == nil {
		report.Slot = uint64(a.slot)
	}
	return report, err
}

type auditor struct {
	client *client.Client
	asset  bank.Asset
	slot   client.Slot
	chains []*census
}

// census is the accounts of a chain's history, up to a cursor.
type census struct {
	Chain
	cursor string
	until  client.Slot
	found  map[app.Account]bool
}

func (a *auditor) ask(ctx context.Context, chain, query string, args any) (answer json.RawMessage, _ error) {
	snapshot, err := a.client.Read(ctx, client.ReadOptions{Exactly: a.slot}, client.Query{Chain: chain, Name: query, Args: args})
	if err != nil {
		return nil, err
	}
	reading := snapshot.Readings[0]
	if reading.Reason.Name != "" {
		return nil, &app.Error{Code: reading.Reason.Name, Detail: reading.Reason.Detail}
	}
	return answer, reading.Decode(&answer)
}

func (a *auditor) catchUp(ctx context.Context) error {
	var banks []*census
	var probes errgroup.Group
	for _, chain := range a.chains {
		if chain.Ask != nil && chain.until == 0 {
			probes.Go(func() error {
				has, err := chain.hasBank()
				if !has {
					chain.Ask, chain.bankless = nil, true
				}
				return err
			})
		}
	}
	if err := probes.Wait(); err != nil {
		return err
	}
	for _, chain := range a.chains {
		if chain.Ask != nil && chain.until < a.slot {
			banks = append(banks, chain)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelChains)
	for _, chain := range banks {
		group.Go(func() error { return a.follow(ctx, chain) })
	}
	return group.Wait()
}

var accountText = regexp.MustCompile(`"[0-9a-f]{64}"`)

func (a *auditor) follow(ctx context.Context, chain *census) error {
	for span, err := range a.client.Follow(ctx, chain.Name, chain.cursor) {
		if err != nil {
			return fmt.Errorf("following %s: %w", chain.Name, err)
		}
		for _, outcome := range span.Outcomes {
			a.note(chain, &outcome)
		}
		if chain.cursor, chain.until = span.Next, span.Until; span.Until >= a.slot {
			return nil
		}
	}
	return ctx.Err()
}

func (a *auditor) note(chain *census, outcome *client.ChainOutcome) {
	if a.asset == "" {
		chain.found[outcome.Signer] = true
	}
	for _, event := range outcome.Events {
		if a.asset != "" && !slices.Contains(credits, event.Name) {
			continue
		}
		for _, text := range accountText.FindAll(event.Data, -1) {
			var account app.Account
			if account.UnmarshalText(text[1:len(text)-1]) == nil {
				chain.found[account] = true
			}
		}
	}
}

// credits are the events without one of which no account gets any of an asset.
var credits = []string{bank.EventAssetMint, bank.EventAssetTransfer, bank.EventAssetReceive}
