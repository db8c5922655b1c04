package api

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/api/access"
	"harborline.example/harborline/internal/wire"
)

func TestWatchersShareTheirBudgetByCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := &budget{cores: 0.5}, time.Now()
		watch := func(watchers int) <-chan time.Duration {
			caller, sent := &access.Caller{Turn: make(chan struct{}, 1)}, make(chan time.Duration, watchers)
			caller.Turn <- struct{}{}
			for range watchers {
				go func() {
					if b.wait(t.Context(), caller, costOfSpan(wire.SpanBytes, true), noHeartbeat) == nil {
						sent <- time.Since(began)
					}
				}()
			}
			synctest.Wait()
			return sent
		}
		each := 2 * wire.SpanBytes * shownByteCost
		crowd, lone := watch(100), watch(1)
		require.True(t, b.busy())
		require.Less(t, <-lone, 3*each, "it waits for two of the crowd's spans at most")
		var last time.Duration
		for range 100 {
			last = max(last, <-crowd)
		}
		require.InEpsilon(t, 100*each, last, 0.05, "they take half a core, and no less")
	})
}

func TestWorkThatIsGivenUpLeavesNoDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 100 * time.Millisecond
		b, caller := &budget{cores: 1}, &access.Caller{Turn: make(chan struct{}, 1), Light: make(chan struct{}, 1)}
		caller.Turn <- struct{}{}
		for range 1000 {
			ctx, cancel := context.WithTimeout(t.Context(), cost/10)
			_ = b.wait(ctx, caller, cost, noHeartbeat)
			cancel()
		}
		began := time.Now()
		require.NoError(t, b.wait(t.Context(), caller, lightWork, noHeartbeat))
		require.LessOrEqual(t, time.Since(began), cost)
	})
}

func TestOneCallersManyWatchesKeepAnotherWaitingLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := prometheus.NewRegistry()
		b, guard := &budget{cores: 1}, access.New(access.Settings{}, access.Room{}, registry, newMetrics(registry).limited)
		greedy, cost := guard.Internal("greedy"), costOfSpan(0, false)
		var watches sync.WaitGroup
		defer watches.Wait()
		for range 3000 {
			watches.Go(func() { _ = b.wait(t.Context(), greedy, cost, noHeartbeat) })
		}
		synctest.Wait()
		began := time.Now()
		require.NoError(t, b.wait(t.Context(), guard.Internal("neighbour"), cost, noHeartbeat))
		require.Less(t, time.Since(began), 2*time.Millisecond)
	})
}
