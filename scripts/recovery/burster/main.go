// Burster has one signer send a burst of 800 payments each second, for SECONDS. They are spread over all chains, and a quarter are bundles.
// It exits with 1 if a transaction aborts as overtaken, or over one bundle in 100.
package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/scripts/recovery/must"
)

const burst = 800

func main() {
	c := must.Get(client.Open(os.Getenv("HARBORLINE_GENESIS"), client.Options{}))
	key, chains := client.NewKey(client.Seed{1}), c.Network().Genesis.Chains
	var all sync.WaitGroup
	var mu sync.Mutex
	ends, bundles := map[string]int{}, 0
	for i := range burst * must.Get(strconv.Atoi(os.Args[1])) {
		kind, legs := "transactions", 1
		if rand.N(4) == 0 {
			kind, legs, bundles = "bundles", 2, bundles+1
		}
		var draft client.Draft
		for _, chain := range rand.Perm(len(chains))[:legs] {
			args := map[string]any{"to": client.NewKey(client.Seed{2}).Public(), "amount": 1}
			draft.Legs = append(draft.Legs, client.Leg{Chain: chains[chain].Name, Method: "transfer", Args: args})
		}
		all.Add(1)
		final := func(o *client.Outcome, err error) {
			end := string(client.CodeOf(err))
			if err == nil {
				end = o.Reason.Cause.String()
			}
			mu.Lock()
			defer mu.Unlock()
			ends[kind+" "+end]++
			all.Done()
		}
		if err := c.Send(must.Get(client.Build(c.Network(), draft, key)), client.Watch{Final: final}); err != nil {
			final(nil, err)
		}
		if i%burst == burst-1 {
			time.Sleep(time.Second)
		}
	}
	all.Wait()
	fmt.Println(ends)
	if ends["transactions overtaken"] > 0 || ends["bundles overtaken"] > bundles/100 {
		os.Exit(1)
	}
}
