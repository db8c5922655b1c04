package server

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/evm/server/jsonrpc"
	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/testing/knownbug"
)

func TestOnlyFailuresAndHangUpsCountAgainstACaller(t *testing.T) {
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	submitted := func(ctx context.Context, gas uint64, cause client.Cause, err error) (count int) {
		o := new(client.Outcome)
		o.Reason.Cause = cause
		synctest.Test(t, func(*testing.T) { // in which no time passes
			f := newFailures()
			for range 100 {
				_, _ = f.limit(ctx, 1, stake{gas: gas}, func() (*client.Outcome, error) {
					count++
					return o, err
				})
			}
		})
		return count
	}
	require.Equal(t, 51, submitted(t.Context(), 0, client.Failed, nil))
	require.Equal(t, 6, submitted(t.Context(), record.MaxLegGas, client.Failed, nil))
	require.Equal(t, 6, submitted(gone, record.MaxLegGas, client.Committed, gone.Err()))
	require.Equal(t, 100, submitted(t.Context(), record.MaxLegGas, client.Committed, nil))
	require.Equal(t, 100, submitted(t.Context(), record.MaxLegGas, client.Conflict, nil))
	require.Equal(t, 100, submitted(t.Context(), record.MaxLegGas, client.Committed, io.EOF))
}

func TestNoCallersCanUseUpTheServersAllowanceAtAGateway(t *testing.T) {
	const gas = 3_000_000
	for name, c := range map[string]struct{ callers, atOnce int }{"a burst": {1, 300}, "a crowd": {30, 3}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var mu sync.Mutex
				var gateway admission.Failures
				submit := func(cause client.Cause) (*client.Outcome, error) {
					time.Sleep(50 * time.Millisecond)
					mu.Lock()
					defer mu.Unlock()
					if gateway.TooMany(time.Now()) && cause == client.Committed {
						return nil, admission.ErrFailures
					}
					gateway.Note(cause, gas, 50, time.Now())
					return &client.Outcome{Reason: client.Reason{Cause: cause}}, nil
				}
				f := newFailures()
				var floods sync.WaitGroup
				defer floods.Wait()
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				for i := range c.callers * c.atOnce {
					floods.Go(func() {
						for ; ctx.Err() == nil; time.Sleep(time.Second) {
							_, _ = f.limit(ctx, jsonrpc.Caller(1+i%c.callers), stake{gas: gas}, func() (*client.Outcome, error) { return submit(client.Failed) })
						}
					})
				}
				for range 20 {
					time.Sleep(time.Second)
					began := time.Now()
					_, err := f.limit(ctx, 0, stake{gas: gas}, func() (*client.Outcome, error) { return submit(client.Committed) })
					require.NoError(t, err)
					require.Less(t, time.Since(began), 5*time.Second)
				}
			})
		})
	}
}

func TestABurstOfBundlesThatCommitIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all sync.WaitGroup
		var committed atomic.Int32
		f := newFailures()
		for range 1000 {
			all.Go(func() {
				_, _ = f.limit(t.Context(), 1, stake{gas: record.MaxLegGas}, func() (*client.Outcome, error) {
					time.Sleep(50 * time.Millisecond)
					committed.Add(1)
					return new(client.Outcome), nil
				})
			})
		}
		all.Wait()
		require.EqualValues(t, 1000, committed.Load())
	})
}

// timeToCommit sends small bundles at once, each of which takes 50 ms.
func timeToCommit(t *testing.T, f *failures, bundles int) time.Duration {
	began := time.Now()
	var all sync.WaitGroup
	for range bundles {
		all.Go(func() {
			_, err := f.limit(t.Context(), 0, stake{"a", 1}, endsAfter(50*time.Millisecond, client.Committed))
			assert.NoError(t, err)
		})
	}
	all.Wait()
	return time.Since(began)
}

func endsAfter(wait time.Duration, cause client.Cause) func() (*client.Outcome, error) {
	return func() (*client.Outcome, error) {
		time.Sleep(wait)
		return &client.Outcome{Reason: client.Reason{Cause: cause}}, nil
	}
}

func TestAStoppedChainsBundlesHoldUpNoOthers(t *testing.T) {
	for _, callers := range []int{1, 10, 500} {
		synctest.Test(t, func(t *testing.T) {
			f := newFailures()
			var stuck sync.WaitGroup
			for i := range 500 {
				stuck.Go(func() {
					_, _ = f.limit(t.Context(), jsonrpc.Caller(i%callers), stake{"ab", 1}, endsAfter(time.Minute, client.Conflict))
				})
			}
			time.Sleep(time.Second)
			assert.Equal(t, 50*time.Millisecond, timeToCommit(t, f, 10), callers)
			stuck.Wait()
			require.Empty(t, f.all.lanes)
		})
	}
}

func TestCallersWithFailuresLeaveRoomForAnothersBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFailures()
		var crowd sync.WaitGroup
		defer crowd.Wait()
		for i := range 9 * 20 {
			crowd.Go(func() {
				time.Sleep(time.Duration(i/9-8) * time.Second)
				_, _ = f.limit(t.Context(), jsonrpc.Caller(1+i%9), stake{"a", 2_500_000}, endsAfter(50*time.Millisecond, client.Failed))
			})
		}
		time.Sleep(3 * time.Second)
		require.Less(t, timeToCommit(t, f, 400), 2*time.Second)
	})
}

// besideManyStuckRoutes returns how long a bundle on a healthy chain takes.
func besideManyStuckRoutes(t *testing.T, callers int) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		f := newFailures()
		ctx, hangUp := context.WithTimeout(t.Context(), 4*time.Second)
		defer hangUp()
		var stuck sync.WaitGroup
		for i := range 50 {
			stuck.Go(func() {
				_, _ = f.limit(ctx, jsonrpc.Caller(1+i%callers), stake{strconv.Itoa(i), record.MaxLegGas}, endsAfter(5*time.Second, client.Conflict))
			})
		}
		time.Sleep(time.Second)
		took = timeToCommit(t, f, 1)
		stuck.Wait()
		for _, own := range f.byCaller {
			require.Zero(t, own.open)
			require.Zero(t, own.claimed)
		}
	})
	return took
}

func TestOneCallersBundlesOnManyRoutesHoldUpNoOthers(t *testing.T) {
	require.Equal(t, 50*time.Millisecond, besideManyStuckRoutes(t, 1))
}

func TestACallerThatHangsUpOnItsStuckBundlesHoldsUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFailures()
		var stuck sync.WaitGroup
		defer stuck.Wait()
		for i := range 62 {
			stuck.Go(func() {
				ctx, hangUp := context.WithTimeout(t.Context(), time.Second+time.Duration(max(0, i-26))*350*time.Millisecond)
				defer hangUp()
				_, _ = f.limit(ctx, 1, stake{strconv.Itoa(i % 31), record.MaxLegGas * uint64(1+i%31/16)}, func() (*client.Outcome, error) {
					<-ctx.Done()
					return nil, ctx.Err()
				})
			})
			time.Sleep(5 * time.Millisecond)
		}
		for range 12 {
			time.Sleep(700 * time.Millisecond)
			assert.Equal(t, 50*time.Millisecond, timeToCommit(t, f, 1))
		}
	})
}

func TestAStoppedChainsBundlesOnManyRoutesHoldUpNoOthers(t *testing.T) {
	var broken error
	if took := besideManyStuckRoutes(t, 10); took > time.Second {
		broken = fmt.Errorf("a healthy chain's bundle took %v", took)
	}
	knownbug.Shows(t, broken)
}
