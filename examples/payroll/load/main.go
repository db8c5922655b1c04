// Command load compares errands with signed bundles, on a local network that runs examples/payroll.
//
// First it signs bundles of two legs at a steady rate, each after its dry run. Then it has the chain place errands of two legs at that rate.
// Each time runs from when the work was due until its outcome is verified. It fails unless each errand has paid exactly once.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
)

const (
	home, payments, points = "payroll", "payments", "points"
	employers              = 250
)

type run struct {
	*client.Client
	rate, seconds int
	keys          []*client.Key
	payee         app.Account
}

func main() {
	dir, r := flag.String("dir", ".harborline", "a local network's folder"), new(run)
	flag.IntVar(&r.rate, "rate", 1000, "of each kind, a second")
	flag.IntVar(&r.seconds, "seconds", 10, "for each kind")
	if flag.Parse(); r.rate < 1 || r.seconds < 1 {
		log.Fatal("-rate and -seconds must be positive")
	}
	if err := r.compare(context.Background(), *dir); err != nil {
		log.Fatal(err)
	}
}

func (r *run) compare(ctx context.Context, dir string) (err error) {
	if r.Client, err = client.Open(filepath.Join(dir, "genesis.json"), client.Options{}); err != nil {
		return err
	}
	defer r.Close()
	if _, err := r.Refresh(ctx); err != nil {
		return err
	} else if err := r.fund(ctx, filepath.Join(dir, "keys", "faucet.key")); err != nil {
		return err
	}
	signed, err := r.sign(ctx)
	if err != nil {
		return err
	}
	carried, err := r.place(ctx)
	if err != nil {
		return err
	}
	var paid bank.Balance
	snapshot, err := r.Read(ctx, client.ReadOptions{}, client.Query{Chain: payments, Name: bank.QueryBalance, Args: bank.Holder{Account: r.payee}})
	if err != nil {
		return err
	} else if err := snapshot.Readings[0].Decode(&paid); err != nil || int(paid.Balance) != 2*r.count() {
		return errors.Join(err, fmt.Errorf("%d payments have committed, but the payee has %d", 2*r.count(), paid.Balance))
	}
	ratio := float64(report("errands", carried)) / float64(report("signed bundles", signed))
	fmt.Printf("each has paid once; the ratio of the medians is %.2f\n", ratio)
	return nil
}

func (r *run) count() int { return r.rate * r.seconds }

func (r *run) number(chain string) app.ChainID {
	id, _ := r.Network().ChainNamed(chain)
	return id
}

// fund pays each employer, and its party.
func (r *run) fund(ctx context.Context, keyPath string) error {
	var seed client.Seed
	text, err := os.ReadFile(keyPath)
	if err != nil {
		return err
	} else if err := seed.UnmarshalText(bytes.TrimSpace(text)); err != nil {
		return err
	}
	r.payee = client.GenerateKey().Public()
	var all errgroup.Group
	all.SetLimit(32)
	for range employers {
		key := client.GenerateKey()
		r.keys = append(r.keys, key)
		own := bank.Payment{To: key.Public(), Amount: uint64(r.count()/employers + 1)}
		party := bank.Payment{To: app.PartyAccount(r.number(home), key.Public().String()), Amount: own.Amount}
		all.Go(func() error {
			_, err := r.commit(ctx, client.NewKey(seed), client.Leg{Chain: points, Method: bank.CallTransfer, Args: own},
				client.Leg{Chain: payments, Method: bank.CallTransfer, Args: own, Then: []client.Call{{Method: bank.CallTransfer, Args: party}}})
			return err
		})
	}
	return all.Wait()
}

// commit gives a bundle its dry run first.
func (r *run) commit(ctx context.Context, key *client.Key, legs ...client.Leg) (_ *client.Outcome, err error) {
	var s *client.Submission
	if len(legs) > 1 {
		s, _, err = r.Prepare(ctx, client.Draft{Legs: legs}, key)
	} else {
		s, err = client.Build(r.Network(), client.Draft{Legs: legs}, key)
	}
	if err != nil {
		return nil, err
	}
	o, err := r.Submit(ctx, s)
	if err == nil && !o.Committed() {
		err = fmt.Errorf("aborted by %s: %v", o.Culprit, o.Reason)
	}
	return o, err
}

// offer starts each piece of work when it is due.
func (r *run) offer(work func(i int, due time.Time) error) error {
	var all errgroup.Group
	start := time.Now()
	for i := range r.count() {
		due := start.Add(time.Duration(i) * time.Second / time.Duration(r.rate))
		time.Sleep(time.Until(due))
		all.Go(func() error { return work(i, due) })
	}
	return all.Wait()
}

func (r *run) sign(ctx context.Context) ([]time.Duration, error) {
	times, pay := make([]time.Duration, r.count()), bank.Payment{To: r.payee, Amount: 1}
	return times, r.offer(func(i int, due time.Time) error {
		_, err := r.commit(ctx, r.keys[i%employers],
			client.Leg{Chain: points, Method: bank.CallTransfer, Args: pay}, client.Leg{Chain: payments, Method: bank.CallTransfer, Args: pay})
		times[i] = time.Since(due)
		return err
	})
}

func (r *run) place(ctx context.Context) (times []time.Duration, _ error) {
	cursor, err := r.CursorSince(ctx, time.Now())
	if err != nil {
		return nil, err
	}
	var began sync.Map // by the errand's id
	ended := map[client.Hash]time.Time{}
	all, ctx := errgroup.WithContext(ctx)
	all.Go(func() error { return r.follow(ctx, cursor, ended) })
	all.Go(func() error {
		return r.offer(func(i int, due time.Time) error {
			wage := map[string]any{"chain": r.number(payments), "to": r.payee, "amount": 1, "memo": strconv.Itoa(i)}
			o, err := r.commit(ctx, r.keys[i%employers], client.Leg{Chain: home, Method: "pay", Args: wage})
			if err == nil {
				began.Store(client.ErrandsIn(r.number(home), o.Legs[0].Events)[0], due)
			}
			return err
		})
	})
	err = all.Wait()
	for id, due := range began.Range {
		times = append(times, ended[id.(client.Hash)].Sub(due.(time.Time)))
	}
	return times, err
}

// follow notes when each errand has committed, until all have.
func (r *run) follow(ctx context.Context, cursor string, ended map[client.Hash]time.Time) error {
	for span, err := range r.Follow(ctx, home, cursor) {
		if err != nil {
			return err
		}
		now := time.Now()
		for _, o := range span.Outcomes {
			for _, event := range o.Events {
				var notice struct{ ID client.Hash }
				if event.Name == "_errand_lapsed" {
					return errors.New("an errand has lapsed")
				} else if event.Name == "_errand_done" && json.Unmarshal(event.Data, &notice) == nil {
					ended[notice.ID] = now
				}
			}
		}
		if len(ended) >= r.count() {
			break
		}
	}
	return nil
}

func report(what string, times []time.Duration) (median time.Duration) {
	slices.Sort(times)
	at := func(percent int) time.Duration {
		return times[(len(times)-1)*percent/100].Round(100 * time.Microsecond)
	}
	fmt.Printf("%d %s: p50 %v, p99 %v\n", len(times), what, at(50), at(99))
	return at(50)
}
