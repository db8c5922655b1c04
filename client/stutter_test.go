package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
)

// besidePauses sends 100 calls a second for 3 s, while some gateways pause for 100 ms in every 500. It returns how many had to wait.
func besidePauses(t *testing.T, gateways []*fakeGateway, pausing ...int) (slow int) {
	c := dial(t, gateways, client.Options{AllGateways: true})
	var calls sync.WaitGroup
	var mu sync.Mutex
	for i := range 300 {
		for _, g := range pausing {
			gateways[g].frozen.Store((i+20*g)%50 >= 40 && i < 290)
		}
		began, wait := time.Now(), sendAll(t, c, 1, []string{"chain-1", "chain-2"}[i%2])
		calls.Go(func() {
			assert.NoError(t, wait())
			mu.Lock()
			defer mu.Unlock()
			if time.Since(began) > 10*time.Millisecond {
				slow++
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
	calls.Wait()
	return slow
}

func TestABusyClientLeavesAGatewayThatStutters(t *testing.T) {
	run(t, "at its first pause", func(t *testing.T) {
		require.LessOrEqual(t, besidePauses(t, newFakes(t, commits, commits), 0), 5)
	})
	for name, pausing := range map[string][]int{"but not one that is calm": nil, "nor if all stutter": {0, 1}} {
		run(t, name, func(t *testing.T) {
			gateways := newFakes(t, commits, commits)
			besidePauses(t, gateways, pausing...)
			for _, g := range gateways {
				require.InDelta(t, 150, g.received.Load(), float64(15*len(pausing)))
			}
		})
	}
}
