package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
)

var payee = client.NewKey(client.Seed{1}).Public()

// payers are many, so that one's slow bundle seldom holds up another.
func payers() (keys []*client.Key) {
	for i := range 200 {
		keys = append(keys, client.NewKey(client.Seed{2, byte(i)}))
	}
	return keys
}

// load sends bundles on time, whatever has become of the earlier ones, with a client of this release and its defaults.
type load struct {
	*client.Client
	open sync.WaitGroup

	mu       sync.Mutex
	steps    []*step
	outcomes []*client.Outcome
	failures []error
}

// step is a part of the upgrade, with the waits of the bundles that were due in it.
type step struct {
	name  string
	waits []time.Duration
}

func (l *load) begin(name string) {
	fmt.Println(name + ".")
	l.mu.Lock()
	defer l.mu.Unlock()
	l.steps = append(l.steps, &step{name: name})
}

// send returns once ctx has ended, and every bundle too. Each pays 1 on two chains.
func (l *load) send(ctx context.Context, rate int) {
	defer l.open.Wait()
	keys, start := payers(), time.Now()
	for i := 0; ctx.Err() == nil; i++ {
		due := start.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		var draft client.Draft
		for _, chain := range []string{chains[i%len(chains)], chains[(i+1)%len(chains)]} {
			draft.Legs = append(draft.Legs, client.Leg{Chain: chain, Method: bank.CallTransfer, Args: bank.Payment{To: payee, Amount: 1}})
		}
		l.mu.Lock()
		during := l.steps[len(l.steps)-1]
		l.mu.Unlock()
		l.open.Go(func() {
			outcome, err := l.pay(context.WithoutCancel(ctx), draft, keys[i%len(keys)])
			l.mu.Lock()
			defer l.mu.Unlock()
			if during.waits = append(during.waits, time.Since(due)); err != nil {
				l.failures = append(l.failures, fmt.Errorf("at %q: %w", during.name, err))
			} else {
				l.outcomes = append(l.outcomes, outcome)
			}
		})
	}
}

func (l *load) pay(ctx context.Context, draft client.Draft, key *client.Key) (*client.Outcome, error) {
	s, err := client.Build(l.Network(), draft, key)
	if err != nil {
		return nil, err
	}
	outcome, err := l.Submit(ctx, s)
	if err == nil && !outcome.Committed() {
		err = fmt.Errorf("a bundle aborted on %s: %+v", outcome.Culprit, outcome.Reason)
	}
	return outcome, err
}

// check wants every bundle committed, each leg run under its own chain's rules, and balances that add up.
func (l *load) check(ctx context.Context, r releases) error {
	if len(l.failures) > 0 {
		return fmt.Errorf("%d bundles did not commit, first: %w", len(l.failures), errors.Join(l.failures[:min(len(l.failures), 5)]...))
	}
	if _, err := l.Refresh(ctx); err != nil {
		return err
	}
	n, paid, mixed := l.Network(), map[string]uint64{}, 0
	for _, o := range l.outcomes {
		var underNew []bool
		for _, leg := range o.Legs {
			if paid[leg.Chain]++; leg.FromLog {
				continue
			}
			id, _ := n.ChainNamed(leg.Chain)
			switched := func(slot wire.Slot) bool { return n.ChainRulesAt(id, slot) == r.nextRules }
			ran := string(leg.Result) == newResult || (!r.madeUp && switched(leg.Slot)) // a real release gives a payment the same result
			if underNew = append(underNew, ran); ran != switched(leg.Place.Slot) && ran != switched(leg.Slot) {
				return fmt.Errorf("a leg on %s has the result %q in slot %d, which its rules do not give", leg.Chain, leg.Result, leg.Slot)
			}
		}
		if slices.Contains(underNew, true) && slices.Contains(underNew, false) {
			mixed++
		}
	}
	if mixed == 0 {
		return errors.New("no bundle had legs under both versions of the rules")
	}
	for _, chain := range chains {
		var has bank.Balance
		answer, err := l.Read(ctx, client.ReadOptions{}, client.Query{Chain: chain, Name: bank.QueryBalance, Args: bank.Holder{Account: payee}})
		if err != nil {
			return err
		} else if err := answer.Readings[0].Decode(&has); err != nil || has.Balance != paid[chain] {
			return errors.Join(fmt.Errorf("the payee has %d on %s, but %d payments committed", has.Balance, chain, paid[chain]), err)
		}
	}
	fmt.Printf("All %d bundles committed, %d of them with legs under both versions. The balances add up.\n", len(l.outcomes), mixed)
	return nil
}

// report only prints the waits, since they depend on the machine.
func (l *load) report(w io.Writer) {
	table, longest := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0), time.Duration(0)
	fmt.Fprint(table, "\nstep\tbundles\tp50 ms\tp99 ms\tlongest ms\n")
	for _, s := range l.steps {
		if slices.Sort(s.waits); len(s.waits) > 0 {
			at := func(percent int) int64 { return s.waits[(len(s.waits)-1)*percent/100].Milliseconds() }
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\n", s.name, len(s.waits), at(50), at(99), at(100))
			longest = max(longest, slices.Max(s.waits))
		}
	}
	_ = table.Flush()
	fmt.Fprintf(w, "The longest wait was %d ms.\n", longest.Milliseconds())
}
