// Command load swaps through the pool at a steady rate, and checks that no value was made or lost.
//
// The load is open loop: a swap's time runs from when it was due until its outcome is verified on all three chains.
// Nothing else may trade with the pool meanwhile.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
)

const (
	traders, funds  = 200, 1000
	paid, demanded  = 20, 18 // in each swap
	poolName        = "pool"
	fundingInFlight = 32
)

var pair = [2]string{"payments", "points"}

type market struct {
	*client.Client
	traders []*client.Key
	decider string
}

func main() {
	dir := flag.String("dir", ".harborline", "a local network's folder")
	rate := flag.Int("rate", 450, "swaps a second")
	seconds := flag.Int("seconds", 30, "how long")
	decider := flag.String("decider", poolName, `the deciding leg's chain, or "-" for none`)
	if flag.Parse(); *rate < 1 || *seconds < 1 {
		log.Fatal("-rate and -seconds must be positive")
	}
	if err := run(context.Background(), *dir, *decider, *rate, *seconds); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, dir, decider string, rate, seconds int) error {
	c, err := client.Open(filepath.Join(dir, "genesis.json"), client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	if _, err := c.Refresh(ctx); err != nil {
		return err
	}
	m := &market{Client: c, decider: decider}
	if err := m.fund(ctx, filepath.Join(dir, "keys", "faucet.key")); err != nil {
		return err
	}
	before, err := m.audit(ctx)
	if err != nil {
		return err
	}
	committed := m.trade(ctx, rate, rate*seconds)
	after, err := m.audit(ctx)
	if err != nil {
		return err
	}
	if after.value != before.value || after.swaps != before.swaps+uint64(committed) {
		return fmt.Errorf("%d swaps committed, but the totals went from %+v to %+v", committed, before, after)
	}
	if committed == 0 {
		return errors.New("no swap committed: fill the pool first, with add.toml")
	}
	fmt.Println("the pool counted as many swaps, and the value on both chains is conserved")
	return nil
}

func (m *market) fund(ctx context.Context, keyPath string) error {
	var seed client.Seed
	text, err := os.ReadFile(keyPath)
	if err == nil {
		err = seed.UnmarshalText(bytes.TrimSpace(text))
	}
	if err != nil {
		return err
	}
	for _, chain := range pair {
		holder, left := bank.Holder{Account: client.NewKey(seed).Public()}, bank.Balance{}
		snapshot, err := m.Read(ctx, client.ReadOptions{}, client.Query{Chain: chain, Name: bank.QueryBalance, Args: holder})
		if err != nil {
			return err
		}
		if err := snapshot.Readings[0].Decode(&left); err != nil || left.Balance < traders*funds {
			return errors.Join(err, fmt.Errorf("the faucet has only %d left on %s, and a run takes %d: pay into it, "+
				"or start a new network", left.Balance, chain, traders*funds))
		}
	}
	var group errgroup.Group
	group.SetLimit(fundingInFlight)
	for range traders {
		key := client.GenerateKey()
		m.traders = append(m.traders, key)
		payment := bank.Payment{To: key.Public(), Amount: funds}
		group.Go(func() error {
			return m.commit(ctx, client.NewKey(seed), client.Draft{Legs: []client.Leg{
				{Chain: pair[0], Method: bank.CallTransfer, Args: payment},
				{Chain: pair[1], Method: bank.CallTransfer, Args: payment},
			}})
		})
	}
	return group.Wait()
}

func (m *market) commit(ctx context.Context, key *client.Key, draft client.Draft) error {
	s, err := client.Build(m.Network(), draft, key)
	if err != nil {
		return err
	}
	outcome, err := m.Submit(ctx, s)
	if err != nil {
		return errors.New(string(client.CodeOf(err)))
	} else if !outcome.Committed() {
		return fmt.Errorf("aborted by %s: %s %s", outcome.Culprit, outcome.Reason.Cause, outcome.Reason.Name)
	}
	return nil
}

func (m *market) swap(ctx context.Context, key *client.Key, from, to string) error {
	pool, _ := m.Network().ChainNamed(poolName)
	source, _ := m.Network().ChainNamed(from)
	message := func(amount uint64) []byte {
		return bank.Message(source, pool, bank.Payment{To: key.Public(), Amount: amount}).Data
	}
	return m.commit(ctx, key, client.Draft{
		Legs: []client.Leg{
			{Chain: from, Method: bank.CallSend, Args: bank.Flow{Send: []bank.Remittance{{Chain: pool, Amount: paid}}}},
			{Chain: poolName, Method: "swap", Args: map[string]any{"from": source, "out": demanded}},
			{Chain: to, Method: bank.CallReceive, Args: bank.Flow{
				Receive: []bank.Remittance{{Chain: pool, Amount: demanded}},
			}},
		},
		Messages: []client.Message{
			{From: from, To: poolName, Data: message(paid)}, {From: poolName, To: to, Data: message(demanded)},
		},
		Decider: m.decider,
	})
}

// trade has each trader go back and forth, half of them each way, and returns how many swaps committed.
func (m *market) trade(ctx context.Context, rate, count int) int {
	var (
		mu       sync.Mutex
		times    []time.Duration
		failures = map[string]int{}
		swaps    sync.WaitGroup
	)
	start := time.Now()
	for i := range count {
		due, side := start.Add(time.Duration(i)*time.Second/time.Duration(rate)), (i+i/traders)%2
		time.Sleep(time.Until(due))
		swaps.Go(func() {
			err := m.swap(ctx, m.traders[i%traders], pair[side], pair[1-side])
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures[err.Error()]++
			} else {
				times = append(times, time.Since(due))
			}
		})
	}
	swaps.Wait()
	fmt.Printf("%d of %d swaps committed, %.0f a second\n",
		len(times), count, float64(len(times))/time.Since(start).Seconds())
	if slices.Sort(times); len(times) > 0 {
		at := func(percent int) int64 { return times[(len(times)-1)*percent/100].Milliseconds() }
		fmt.Printf("those took: p50 %d ms, p99 %d ms, max %d ms\n", at(50), at(99), at(100))
	}
	for failure, n := range failures {
		fmt.Printf("%d: %s\n", n, failure)
	}
	return len(times)
}

type totals struct {
	value [2]uint64
	swaps uint64
}

// audit adds up the reserves and the traders' credits and balances, verified and at one slot.
func (m *market) audit(ctx context.Context) (sum totals, _ error) {
	queries := []client.Query{{Chain: poolName, Name: "pool"}}
	for _, key := range m.traders {
		holder := bank.Holder{Account: key.Public()}
		queries = append(queries, client.Query{Chain: poolName, Name: "holdings", Args: holder},
			client.Query{Chain: pair[0], Name: bank.QueryBalance, Args: holder},
			client.Query{Chain: pair[1], Name: bank.QueryBalance, Args: holder})
	}
	snapshot, err := m.Read(ctx, client.ReadOptions{}, queries...)
	if err != nil {
		return sum, err
	}
	for _, reading := range snapshot.Readings {
		var answer struct {
			Reserves, Credits [2]uint64
			Swaps, Balance    uint64
		}
		if err := reading.Decode(&answer); err != nil {
			return sum, err
		}
		sum.swaps += answer.Swaps
		for side, chain := range pair {
			if sum.value[side] += answer.Reserves[side] + answer.Credits[side]; reading.Chain == chain {
				sum.value[side] += answer.Balance
			}
		}
	}
	return sum, nil
}
