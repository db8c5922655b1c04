package main

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
)

const (
	pledge = 100
	// crashPercent of the pool's reserve is sold, after which a loan's collateral fetches about a tenth more than its debt.
	crashPercent = 34
)

// liquidate has some traders borrow, and then drops the price while all of them swap. Nobody sends a liquidation.
func (m *market) liquidate(ctx context.Context) error {
	cursor, err := m.CursorSince(ctx, time.Now())
	if err != nil {
		return err
	}
	reserve, err := m.borrow(ctx)
	if err != nil {
		return err
	}
	var all errgroup.Group
	all.Go(func() error { m.trade(ctx); return nil })
	crash := reserve * crashPercent / 100
	all.Go(func() error { return m.swap(ctx, m.faucet, pair[0], pair[1], crash, crash) })
	if err := all.Wait(); err != nil {
		return fmt.Errorf("dropping the price: %w", err)
	}
	sold, lapsed := 0, 0
	lend, _ := m.Network().ChainNamed(lendName)
	placed := map[client.Hash]bool{}
	for span, err := range m.Follow(ctx, lendName, cursor) {
		if err != nil {
			return err
		}
		for _, o := range span.Outcomes {
			for _, id := range client.ErrandsIn(lend, o.Events) {
				placed[id] = true
			}
		}
		if len(placed) >= m.loans {
			break
		}
	}
	for id := range placed {
		if e, err := m.AwaitErrand(ctx, lendName, id); err != nil {
			return err
		} else if e.State == client.ErrandCommitted {
			sold++
		} else {
			lapsed++
		}
	}
	if fmt.Printf("%d loans were liquidated, and %d errands lapsed\n", sold, lapsed); 100*sold < 99*m.loans {
		return fmt.Errorf("under 99%% of %d loans were liquidated in time", m.loans)
	}
	return nil
}

// borrow has the faucet supply the market first. It returns the pool's reserve of the collateral.
func (m *market) borrow(ctx context.Context) (reserve uint64, _ error) {
	var pool struct{ Reserves [2]uint64 }
	snapshot, err := m.Read(ctx, client.ReadOptions{}, client.Query{Chain: poolName, Name: "pool"})
	if err != nil {
		return 0, err
	} else if err := snapshot.Readings[0].Decode(&pool); err != nil {
		return 0, err
	}
	number := func(name string) app.ChainID { id, _ := m.Network().ChainNamed(name); return id }
	toLend := func(chain string, amount uint64) client.Leg {
		return client.Leg{Chain: chain, Method: bank.CallSend, Args: bank.Flow{Send: []bank.Remittance{{Chain: number(lendName), Amount: amount}}}}
	}
	supply := client.Draft{Legs: []client.Leg{toLend(pair[1], uint64(m.loans)*pledge), {Chain: lendName, Method: "supply"}}}
	if err := m.prepareAndCommit(ctx, m.faucet, supply); err != nil {
		return 0, fmt.Errorf("supplying the market: %w", err)
	}
	inquiry := map[string]any{"chain": number(pair[0]), "amount": pledge / 2, "open": "loan", "for": number(lendName)}
	loan := client.Draft{
		Legs: []client.Leg{
			toLend(pair[0], pledge), {Chain: poolName, Method: "appraise", Args: inquiry}, {Chain: lendName, Method: "borrow"},
			{Chain: pair[1], Method: bank.CallReceive, Args: bank.Flow{Receive: []bank.Remittance{{Chain: number(lendName), Open: "loan"}}}},
		},
		Amounts: []client.Amount{{Name: "loan", Setter: poolName, Min: 1, Max: pledge}}, Decider: poolName,
	}
	var borrowers errgroup.Group
	borrowers.SetLimit(fundingInFlight)
	for _, key := range m.traders[:m.loans] {
		borrowers.Go(func() error { return m.prepareAndCommit(ctx, key, loan) })
	}
	return pool.Reserves[0], borrowers.Wait()
}

func (m *market) prepareAndCommit(ctx context.Context, key *client.Key, draft client.Draft) error {
	_, run, err := m.Prepare(ctx, draft, key)
	if err != nil {
		return err
	}
	draft.Messages, draft.Decider = run.Messages, run.Decider
	return m.commit(ctx, key, draft)
}
