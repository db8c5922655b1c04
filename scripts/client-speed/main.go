// Command client-speed times one load of the Go client, for "npm run speed" in clients/typescript. It reads the load
// as JSON, and writes its rate and its median time.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/client"
)

const warmUp = 700 * time.Millisecond

type load struct {
	Path     string // of the genesis file
	Seed     client.Seed
	Kind     string
	InFlight int
	Seconds  float64
}

func main() {
	var l load
	check(json.NewDecoder(os.Stdin).Decode(&l))
	c, err := client.Open(l.Path, client.Options{})
	check(err)
	_, err = c.Refresh(context.Background())
	check(err)

	from := time.Now().Add(warmUp)
	until := from.Add(time.Duration(l.Seconds * float64(time.Second)))
	times := make([][]time.Duration, l.InFlight)
	var workers sync.WaitGroup
	for i := range times {
		request := l.request(c, fmt.Sprintf("%064x", i+1))
		workers.Go(func() {
			for began := time.Now(); began.Before(until); began = time.Now() {
				check(request())
				if now := time.Now(); now.After(from) && now.Before(until) {
					times[i] = append(times[i], now.Sub(began))
				}
			}
		})
	}
	workers.Wait()
	all := slices.Concat(times...)
	if slices.Sort(all); len(all) == 0 {
		log.Fatal("no request was answered in time")
	}
	check(json.NewEncoder(os.Stdout).Encode(map[string]float64{
		"perSecond": float64(len(all)) / l.Seconds, "medianMs": all[len(all)/2].Seconds() * 1000,
	}))
}

// request returns what one worker does again and again.
func (l *load) request(c *client.Client, account string) func() error {
	ctx, key := context.Background(), client.NewKey(l.Seed)
	leg := client.Leg{Chain: "payments", Method: "transfer", Args: map[string]any{"to": account, "amount": 1}}
	draft := client.Draft{Legs: []client.Leg{leg}}
	switch l.Kind {
	case "read":
		query := client.Query{Chain: "payments", Name: "balance", Args: map[string]any{"account": account}}
		return func() error {
			_, err := c.Read(ctx, client.ReadOptions{}, query)
			return err
		}
	case "large":
		draft.Legs[0].Memo = make([]byte, 200_000)
	case "bundle":
		leg.Chain = "points"
		draft.Legs = append(draft.Legs, leg)
	}
	return func() error {
		s, err := client.Build(c.Network(), draft, key)
		if err != nil {
			return err
		}
		outcome, err := c.Submit(ctx, s)
		if err == nil && !outcome.Committed() {
			return errors.New("a transfer has aborted")
		}
		return err
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
