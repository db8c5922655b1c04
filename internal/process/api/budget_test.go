package api

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/query"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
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

// largeBatches is a core whose batches are all of one large section.
type largeBatches struct{ longPast }

func (largeBatches) Fetch(_ string, _ wire.Place, _ []wire.ChainID, done func(*gateway.FetchReply, *refusal.Error)) gateway.Cancel {
	done(&gateway.FetchReply{Slice: new(wire.ProvenSlice), Sections: []query.Section{{Chain: 1, Data: make([]byte, 1<<20)}}}, nil)
	return func() {}
}

func TestCallersTakeTurnsAtChangesAndAtSearchesOfBatches(t *testing.T) {
	forged := slices.Repeat([]wire.Approval{{Signature: sig.Signature{63: 0xff}}}, wire.MaxAdmins)
	change := codec.Encode(&wire.SignedChange{Change: wire.Change{Chain: *network.Chain(1)}, Approvals: forged})
	for want, call := range map[refusal.Code]func(context.Context, *service, *access.Caller) (any, error){
		refusal.BadSignature: func(ctx context.Context, s *service, caller *access.Caller) (any, error) {
			return callWithin(ctx, caller, s.ChangeRegistry, &pb.ChangeRegistryRequest{SignedChange: change})
		},
		refusal.NotFound: func(ctx context.Context, s *service, caller *access.Caller) (any, error) {
			return callWithin(ctx, caller, s.Fetch, &pb.FetchRequest{Place: &pb.Place{Slot: 1}, Id: wire.ID{1}.String()})
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, greedy := serviceOf(t, largeBatches{})
			_, modest := serviceOf(t, largeBatches{})
			s.heavyCalls = &budget{cores: 1}
			began := time.Now()
			var flood sync.WaitGroup
			for range 1000 {
				flood.Go(func() { _, _ = call(t.Context(), s, greedy) })
			}
			synctest.Wait()
			_, err := call(t.Context(), s, modest)
			require.ErrorContains(t, err, string(want))
			waited := time.Since(began)
			flood.Wait()
			require.Greater(t, time.Since(began), 10*waited, want)
		})
	}
}

// loudOutcomes is a core whose outcomes have all the events that they may.
type loudOutcomes struct{ longPast }

const loudBytes = 32 << 10

func (loudOutcomes) Lookup(_ string, _ wire.ID, _ wire.ChainID, done func(*gateway.LookupReply, *refusal.Error)) gateway.Cancel {
	o := &gateway.ChainOutcome{Attestation: new(wire.SignedAttestation)}
	o.Outcome.Events = slices.Repeat([]wire.Event{{Name: "e", Data: make([]byte, 1<<10)}}, loudBytes>>10)
	done(&gateway.LookupReply{Outcome: o}, nil)
	return func() {}
}

func TestLookupsOfLargeOutcomesKeepToTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 100
		s, caller := serviceOf(t, loudOutcomes{})
		s.heavyCalls = &budget{cores: 1}
		began := time.Now()
		for range count {
			_, err := callWithin(t.Context(), caller, s.Lookup, &pb.LookupRequest{Chain: "chain-1", Id: wire.ID{1}.String()})
			require.NoError(t, err)
		}
		require.InEpsilon(t, count*loudBytes*shownByteCost, time.Since(began), 0.1)
	})
}
