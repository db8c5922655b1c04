package turns

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/testing/knownbug"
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
					return d.Run(ctx, asker, Cost{fmt.Sprint(route), gas}, func() (uint64, error) {
						executor <- struct{}{}
						time.Sleep(time.Duration(gas) * 10 * time.Nanosecond)
						<-executor
						return gas, nil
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
				_ = d.Run(t.Context(), 0, Cost{fmt.Sprint("stopped", i%3), share}, func() (uint64, error) { <-t.Context().Done(); return 0, nil })
			}()
		}
		time.Sleep(3 * lease)
		began := time.Now()
		require.NoError(t, d.Run(t.Context(), 0, Cost{"running", share}, func() (uint64, error) { return 0, nil }))
		require.Zero(t, time.Since(began))
	})
}

func TestRunsThatUseLittleOfTheirGasKeepUpOverALongRoundTrip(t *testing.T) {
	for _, c := range []struct {
		askers, perSecond int
		roundTrip         time.Duration
	}{{1, 10, 150 * time.Millisecond}, {30, 30, 100 * time.Millisecond}, {1 << 20, 200, 100 * time.Millisecond}, {30, 30, 2 * lease}} {
		synctest.Test(t, func(t *testing.T) {
			d, took := NewDryRuns[int](), make([]time.Duration, 20*c.perSecond)
			var all sync.WaitGroup
			for i := range took {
				all.Go(func() {
					began := time.Now()
					_ = d.Run(t.Context(), i%c.askers, Cost{Gas: share}, func() (uint64, error) { time.Sleep(c.roundTrip); return 21_000, nil })
					took[i] = time.Since(began)
				})
				time.Sleep(time.Second / time.Duration(c.perSecond))
			}
			all.Wait()
			require.Less(t, slices.Max(took), 5*c.roundTrip, "%+v", c)
			require.Equal(t, c.roundTrip, took[len(took)-1], "%+v", c)
		})
	}
}

func TestRunsThatFailOrBurnTheirGasLoseTheRoomThatCheapOnesGained(t *testing.T) {
	for used, failure := range map[uint64]error{share: nil, 0: errors.New("it fails")} {
		synctest.Test(t, func(t *testing.T) {
			const roundTrip = 100 * time.Millisecond
			d := NewDryRuns[int]()
			var all sync.WaitGroup
			var begun, out atomic.Int64
			for range 1000 {
				all.Go(func() {
					_ = d.Run(t.Context(), 0, Cost{Gas: share}, func() (uint64, error) {
						cheap := begun.Add(1) <= 10*widest
						out.Add(1)
						defer out.Add(-1)
						if time.Sleep(roundTrip); cheap {
							return 21_000, nil
						}
						return used, failure
					})
				})
			}
			time.Sleep(8*roundTrip + roundTrip/2)
			assert.EqualValues(t, widest, out.Load())
			time.Sleep(8 * roundTrip)
			assert.EqualValues(t, 1, out.Load())
			all.Wait()
		})
	}
}

// Nothing tells a costly run from a cheap one before it has run.
func TestAnAskerThatTurnsToCostlyRunsKeepsNoOtherWaiting(t *testing.T) {
	othersWait := func(cheapRuns int) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			d, executor := NewDryRuns[int](), make(chan struct{}, 1)
			run := func(asker int, gas, used uint64) {
				assert.NoError(t, d.Run(t.Context(), asker, Cost{Gas: gas}, func() (uint64, error) {
					executor <- struct{}{}
					time.Sleep(time.Duration(used) * 10 * time.Nanosecond)
					<-executor
					return used, nil
				}))
			}
			var flood sync.WaitGroup
			defer flood.Wait()
			for i := range cheapRuns + 2*widest {
				used := uint64(share)
				if i < cheapRuns {
					used = 21_000
				}
				flood.Go(func() { run(1, share, used) })
				synctest.Wait()
			}
			time.Sleep(lease / 4) // by which the cheap ones have ended
			began := time.Now()
			run(0, 21_000, 21_000)
			took = time.Since(began)
		})
		return took
	}
	require.Less(t, othersWait(0), lease)
	var broken error
	if took := othersWait(10 * widest); took >= lease {
		broken = fmt.Errorf("another's small run took %v", took)
	}
	knownbug.Shows(t, broken)
}
