package turns

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNoFloodOfLargeDryRunsKeepsAnotherWaiting(t *testing.T) {
	for name, c := range map[string]struct {
		askers, routes int
		othersGas      uint64
	}{
		"one asker": {1, 1, share}, "one asker on many routes": {1, 400, share}, "many askers": {400, 1, 200_000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, executor := NewDryRuns[int](), make(chan struct{}, 1)
				run := func(ctx context.Context, asker, route int, gas uint64) error {
					return d.Run(ctx, asker, Cost{fmt.Sprint(route), gas}, func() error {
						executor <- struct{}{}
						time.Sleep(time.Duration(gas) * 10 * time.Nanosecond)
						<-executor
						return nil
					})
				}
				var flood sync.WaitGroup
				ctx, stop := context.WithCancel(t.Context())
				for i := range 400 {
					flood.Go(func() {
						for ctx.Err() == nil {
							_ = run(ctx, 1+i%c.askers, i%c.routes, share)
						}
					})
				}
				var longest time.Duration
				for range 20 {
					time.Sleep(time.Second)
					began := time.Now()
					require.NoError(t, run(ctx, 0, 0, c.othersGas))
					longest = max(longest, time.Since(began))
				}
				stop()
				flood.Wait()
				require.Less(t, longest, lease)
				require.Empty(t, d.own.byKey)
			})
		})
	}
}

func TestRunsThatWaitForAStoppedChainGiveUpTheirShareOfAllRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDryRuns[int]()
		for i := range 300 {
			go func() {
				_ = d.Run(t.Context(), 0, Cost{fmt.Sprint("stopped", i%3), share}, func() error { <-t.Context().Done(); return nil })
			}()
		}
		time.Sleep(3 * lease)
		began := time.Now()
		require.NoError(t, d.Run(t.Context(), 0, Cost{"running", share}, func() error { return nil }))
		require.Zero(t, time.Since(began))
	})
}
