package server

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/testing/knownbug"
)

func TestErrandsThatAbortLeaveTheServersAllowanceToItsCallers(t *testing.T) {
	for _, parties := range []int{1, 300} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			var gateway admission.Failures
			submit := func(gas uint64, cause client.Cause) func() (*client.Outcome, error) {
				return func() (*client.Outcome, error) {
					time.Sleep(50 * time.Millisecond)
					mu.Lock()
					defer mu.Unlock()
					if gateway.TooMany(time.Now()) {
						return nil, admission.ErrFailures
					}
					gateway.Note(cause, gas, 50, time.Now())
					return &client.Outcome{Reason: client.Reason{Cause: cause}}, nil
				}
			}
			f := newFailures()
			courier := newPartyFailures(f)
			var floods sync.WaitGroup
			defer floods.Wait()
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			for i := range 300 {
				floods.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(time.Second) {
						_, _ = courier.limit(ctx, fmt.Sprint(i%parties), stake{gas: record.MaxLegGas}, submit(record.MaxLegGas, client.Failed))
					}
				})
			}
			for range 20 {
				time.Sleep(time.Second)
				began := time.Now()
				_, err := f.limit(ctx, 0, stake{}, submit(0, client.Committed))
				require.NoError(t, err)
				if parties == 1 {
					_, err = courier.limit(ctx, "sound", stake{}, submit(0, client.Committed))
					require.NoError(t, err)
				}
				require.Less(t, time.Since(began), time.Second)
			}
		})
	}
}

// A server that is 100 ms from its gateway needs 100 open errands to carry 1,000 a second.
func TestACourierKeepsManySoundErrandsOpenThoughTheyStateNoGas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const errands = 100
		courier, answered := newPartyFailures(newFailures()), make(chan struct{})
		var open atomic.Int32
		var carrying sync.WaitGroup
		for party := range errands {
			carrying.Go(func() {
				_, _ = courier.limit(t.Context(), fmt.Sprint(party), stake{gas: record.MaxLegGas}, func() (*client.Outcome, error) {
					open.Add(1)
					<-answered
					return new(client.Outcome), nil
				})
			})
		}
		synctest.Wait()
		var broken error
		if open.Load() < errands {
			broken = fmt.Errorf("only %d of %d errands are on their way", open.Load(), errands)
		}
		close(answered)
		carrying.Wait()
		knownbug.Shows(t, broken)
	})
}
