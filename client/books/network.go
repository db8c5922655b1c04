package books

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/stall"
)

// Audit is Count on a running network, at a recent slot. It examines the named chains, or else all, and verifies all that it reads.
// It follows each one's history from the first slot, and takes any account that has signed there or that an event names.
func Audit(ctx context.Context, c *client.Client, asset bank.Asset, only ...string) (*Report, error) {
	return new(Census).Audit(ctx, c, asset, only...)
}

// Census is the accounts that audits have found. Keep it, as JSON, and the next audit reads only the history since then.
type Census struct {
	Network client.Hash          `json:"network"`
	Asset   bank.Asset           `json:"asset"`
	Chains  map[string]*Accounts `json:"chains"`
	// Patience, unless it is zero, bounds each wait for more of a chain's history. The audit then fails as unavailable.
	Patience time.Duration `json:"-"`
}

// Accounts are those in a chain's history before a cursor.
type Accounts struct {
	Cursor string               `json:"cursor"`
	Found  map[app.Account]bool `json:"found"`
}

// Audit is the function of that name. It brings the census up to date.
func (known *Census) Audit(ctx context.Context, c *client.Client, asset bank.Asset, only ...string) (*Report, error) {
	if known.Chains == nil {
		known.Network, known.Asset, known.Chains = c.Network().ID, asset, map[string]*Accounts{}
	} else if known.Network != c.Network().ID || known.Asset != asset {
		return nil, app.ErrBadArguments.Withf("the census is of another network or asset")
	}
	home, err := asset.Home()
	if asset != "" && err != nil {
		return nil, err
	}
	a := auditor{client: c, asset: asset, patience: known.Patience}
	// The first pass can take longer than a slot's state is kept, so a short one follows it. Each takes in the chains that are new.
	for range 2 {
		if a.slot, err = c.Refresh(ctx); err != nil {
			return nil, err
		}
		n := c.Network()
		for id := app.ChainID(len(a.chains) + 1); n.HasChain(id) && n.Registered(id) < max(a.slot, 1); id++ {
			name := n.Chain(id).Name
			if known.Chains[name] == nil || known.Chains[name].Found == nil {
				known.Chains[name] = &Accounts{firstSlot, map[app.Account]bool{}}
			}
			chain := &followed{Chain: Chain{ID: id, Name: name}, known: known.Chains[name]}
			if len(only) == 0 || id == home || slices.Contains(only, chain.Name) {
				chain.Ask = func(query string, args any) ([]byte, error) { return a.ask(ctx, chain.Name, query, args) }
			}
			a.chains = append(a.chains, chain)
		}
		if err := a.catchUp(ctx); err != nil {
			return nil, err
		}
	}
	var chains []Chain
	for _, chain := range a.chains {
		chain.Accounts = slices.Collect(maps.Keys(chain.known.Found))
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
	chains []*followed

	patience time.Duration
}

const firstSlot = "1"

type followed struct {
	Chain
	known *Accounts
	until client.Slot
	// counted says that its bank holds what is audited, and inUnit that it does so as its unit.
	counted, inUnit bool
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
	var banks []*followed
	var probes errgroup.Group
	for _, chain := range a.chains {
		if chain.Ask != nil && chain.until == 0 {
			probes.Go(func() error {
				has, unit, err := chain.hasBank()
				chain.inUnit = unit == a.asset
				chain.counted = has && (chain.inUnit || a.asset != "")
				return err
			})
		}
	}
	if err := probes.Wait(); err != nil {
		return err
	}
	for _, chain := range a.chains {
		if chain.counted && chain.until < a.slot {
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

func (a *auditor) follow(ctx context.Context, chain *followed) error {
	for span, err := range stall.Follow(ctx, a.client, chain.Name, chain.known.Cursor, a.patience) {
		if client.CodeOf(err) == client.CodeRolledBack && chain.known.Cursor != firstSlot {
			chain.known.Cursor = firstSlot // the accounts of lost slots hold nothing, and do no harm
			return a.follow(ctx, chain)
		} else if err != nil {
			return fmt.Errorf("following %s: %w", chain.Name, err)
		}
		for _, outcome := range span.Outcomes {
			a.note(chain, &outcome)
		}
		if chain.known.Cursor, chain.until = span.Next, span.Until; span.Until >= a.slot {
			return nil
		}
	}
	return ctx.Err()
}

func (a *auditor) note(chain *followed, outcome *client.ChainOutcome) {
	if chain.inUnit {
		chain.known.Found[outcome.Signer] = true
	}
	for _, event := range outcome.Events {
		if !chain.inUnit && !slices.Contains(credits, event.Name) {
			continue
		}
		for _, text := range accountText.FindAll(event.Data, -1) {
			var account app.Account
			if account.UnmarshalText(text[1:len(text)-1]) == nil {
				chain.known.Found[account] = true
			}
		}
	}
}

// credits are the events without one of which no account gets any of an asset, unless that is its chain's unit.
var credits = []string{bank.EventAssetMint, bank.EventAssetTransfer, bank.EventAssetReceive}
