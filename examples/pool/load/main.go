// Command load swaps through the pool at a steady rate, and checks that no value was made or lost.
//
// At a rate, a swap's time runs from when it was due until its outcome is verified on all its chains. With -in-flight,
// each swap starts when another has ended. With -supply, its proceeds go on to the lending market of examples/lend.
// With -loans, it drops the price meanwhile, and checks instead that this market liquidates so many loans by itself.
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
	traders, funds = 200, 1000

	poolName, lendName = "pool", "lend"
	fundingInFlight    = 32
)

var pair = [2]string{"payments", "points"}

type market struct {
	*client.Client
	faucet                         *client.Key
	traders                        []*client.Key
	decider                        string
	paid                           uint64
	supply                         bool
	rate, inFlight, seconds, loans int
}

func main() {
	dir := flag.String("dir", ".harborline", "a local network's folder")
	m := new(market)
	flag.IntVar(&m.rate, "rate", 450, "swaps a second")
	flag.IntVar(&m.inFlight, "in-flight", 0, "in place of a rate: how many swaps to keep in flight")
	flag.IntVar(&m.seconds, "seconds", 30, "how long")
	flag.StringVar(&m.decider, "decider", poolName, `the deciding leg's chain, or "-" for none`)
	flag.Uint64Var(&m.paid, "paid", 5, "in each swap")
	flag.BoolVar(&m.supply, "supply", false, "swap for points, and supply those to the chain "+lendName)
	flag.IntVar(&m.loans, "loans", 0, "how many loans on the chain "+lendName+" are to be liquidated")
	if flag.Parse(); m.rate < 1 || m.seconds < 1 || m.inFlight < 0 || m.loans < 0 || m.loans > traders {
		log.Fatalf("-rate, -in-flight and -seconds must be positive, and -loans at most %d", traders)
	}
	if err := m.run(context.Background(), *dir); err != nil {
		log.Fatal(err)
	}
}

func (m *market) run(ctx context.Context, dir string) error {
	c, err := client.Open(filepath.Join(dir, "genesis.json"), client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	if _, err := c.Refresh(ctx); err != nil {
		return err
	}
	m.Client = c
	if err := m.fund(ctx, filepath.Join(dir, "keys", "faucet.key")); err != nil {
		return err
	} else if m.loans > 0 {
		return m.liquidate(ctx)
	}
	before, err := m.audit(ctx)
	if err != nil {
		return err
	}
	committed := m.trade(ctx)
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
	m.faucet = client.NewKey(seed)
	for _, chain := range pair {
		holder, left := bank.Holder{Account: m.faucet.Public()}, bank.Balance{}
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

func (m *market) swap(ctx context.Context, key *client.Key, from, to string, paid, most uint64) error {
	const proceeds = "proceeds"
	pool, _ := m.Network().ChainNamed(poolName)
	source, _ := m.Network().ChainNamed(from)
	payment, onward := bank.Message(0, 0, bank.Payment{To: key.Public(), Amount: paid}), bank.OpenMessage(0, 0, key.Public(), proceeds)
	flow := &bank.Flow{Receive: []bank.Remittance{{Chain: pool, Open: proceeds}}}
	draft := client.Draft{
		Legs: []client.Leg{
			{Chain: from, Method: bank.CallSend, Args: bank.Flow{Send: []bank.Remittance{{Chain: pool, Amount: paid}}}},
			{Chain: poolName, Method: "swap", Args: map[string]any{"from": source, "open": proceeds}},
			{Chain: to, Method: bank.CallReceive, Args: flow},
		},
		Messages: []client.Message{{From: from, To: poolName, Data: payment.Data}, {From: poolName, To: to, Data: onward.Data}},
		Amounts:  []client.Amount{{Name: proceeds, Setter: poolName, Min: 1, Max: most}},
		Decider:  m.decider,
	}
	if m.supply {
		lend, _ := m.Network().ChainNamed(lendName)
		flow.Send = []bank.Remittance{{Chain: lend, Open: proceeds}}
		draft.Legs = append(draft.Legs, client.Leg{Chain: lendName, Method: "supply"})
		draft.Messages = append(draft.Messages, client.Message{From: to, To: lendName, Data: onward.Data})
	}
	return m.commit(ctx, key, draft)
}

// trade has each trader go back and forth, half of them each way, unless they supply. It returns how many swaps committed.
func (m *market) trade(ctx context.Context) int {
	var (
		mu       sync.Mutex
		times    []time.Duration
		failures = map[string]int{}
		swaps    errgroup.Group
		count    int
	)
	if m.inFlight > 0 {
		swaps.SetLimit(m.inFlight)
	}
	start := time.Now()
	for ; ; count++ {
		key, side := m.traders[count%traders], (count+count/traders)%2
		due := start.Add(time.Duration(count) * time.Second / time.Duration(m.rate))
		if m.inFlight > 0 {
			due = time.Now()
		}
		if due.Sub(start) >= time.Duration(m.seconds)*time.Second {
			break
		}
		if time.Sleep(time.Until(due)); m.supply {
			side = 0
		}
		swaps.Go(func() error {
			if m.inFlight > 0 {
				due = time.Now()
			}
			err := m.swap(ctx, key, pair[side], pair[1-side], m.paid, 4*m.paid)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures[err.Error()]++
			} else {
				times = append(times, time.Since(due))
			}
			return nil
		})
	}
	_ = swaps.Wait()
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

// audit adds up the reserves, the market's cash, and the traders' credits and balances, verified and at one slot.
func (m *market) audit(ctx context.Context) (sum totals, _ error) {
	queries := []client.Query{{Chain: poolName, Name: "pool"}}
	if m.supply {
		queries = append(queries, client.Query{Chain: lendName, Name: "market"})
	}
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
			Reserves, Credits    [2]uint64
			Swaps, Balance, Cash uint64
		}
		if err := reading.Decode(&answer); err != nil {
			return sum, err
		}
		sum.swaps += answer.Swaps
		sum.value[1] += answer.Cash
		for side, chain := range pair {
			if sum.value[side] += answer.Reserves[side] + answer.Credits[side]; reading.Chain == chain {
				sum.value[side] += answer.Balance
			}
		}
	}
	return sum, nil
}
