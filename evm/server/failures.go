package server

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/semaphore"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/server/jsonrpc"
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/wire"
)

const (
	// The server as a whole stays below the 50 a second that a gateway allows it.
	failuresPerSecond, allFailuresPerSecond = 5, 40
	// keptCommits is how many bundles are remembered as having earned their credit.
	keptCommits = 1 << 16
)

var errFailures = jsonrpc.Errorf(jsonrpc.CodeLimit, "too many of your bundles have failed: wait, and send it again")

// failures limits failed bundles, so that no callers can have the gateways refuse the server's others. A bundle counts as failed
// from before it is sent, until it has ended otherwise.
type failures struct {
	mu       sync.Mutex
	all      allowance
	byCaller [jsonrpc.Callers]allowance
	credited lru.BasicLRU[client.ID, struct{}]
	ended    chan struct{} // is closed when the next bundle ends
}

// allowance is that of a caller, or of the server.
type allowance struct {
	admission.Failures
	perSecond uint64
	open      time.Duration       // the debt that its open bundles could add
	turn      *semaphore.Weighted // is held by the first of the bundles that wait for it
}

func newFailures() *failures {
	f := &failures{credited: lru.NewBasicLRU[client.ID, struct{}](keptCommits), ended: make(chan struct{})}
	f.all = allowance{perSecond: allFailuresPerSecond, turn: semaphore.NewWeighted(1)}
	for i := range f.byCaller {
		f.byCaller[i] = allowance{perSecond: failuresPerSecond, turn: semaphore.NewWeighted(1)}
	}
	return f
}

func (a *allowance) used() time.Duration { return a.Debt(time.Now()) + a.open }

func (a *allowance) takeTurn(ctx context.Context) error {
	if a.turn.TryAcquire(1) {
		return nil
	}
	return a.turn.Acquire(ctx, 1)
}

// limit submits a bundle with so much unpaid gas, unless too many of its caller's have failed.
func (f *failures) limit(
	ctx context.Context, caller jsonrpc.Caller, gas uint64, submit func() (*client.Outcome, error),
) (*client.Outcome, error) {
	own := &f.byCaller[caller]
	if err := f.admit(ctx, own, gas); err != nil {
		return nil, err
	}
	var end *client.Outcome
	defer func() { f.settle(own, gas, end) }()
	o, err := submit()
	if err == nil {
		end = o
	} else if ctx.Err() != nil { // as for the gateway, to hang up is to fail
		end = &client.Outcome{Reason: client.Reason{Cause: client.Failed}}
	}
	return o, err
}

// admit waits until the caller and the server could both afford a failure. Half of the server's allowance is kept for the callers
// who use none of their own.
func (f *failures) admit(ctx context.Context, own *allowance, gas uint64) error {
	if err := own.takeTurn(ctx); err != nil {
		return err
	}
	defer own.turn.Release(1)
	var refused bool
	if err := f.await(ctx, func() bool {
		refused = own.TooMany(time.Now())
		return refused || own.used() == 0 || (own.used() <= admission.FailureBurst && f.all.used() <= admission.FailureBurst/2)
	}); err != nil {
		return err
	} else if refused {
		return errFailures
	}
	if err := f.all.takeTurn(ctx); err != nil {
		return err
	}
	defer f.all.turn.Release(1)
	return f.await(ctx, func() bool {
		if f.all.used() > admission.FailureBurst {
			return false
		}
		for _, a := range []*allowance{own, &f.all} {
			a.open += admission.DebtOf(gas, a.perSecond)
		}
		return true
	})
}

// await calls done under the lock, whenever a bundle has ended or debts have shrunk, until it holds.
func (f *failures) await(ctx context.Context, done func() bool) error {
	for {
		f.mu.Lock()
		over, ended := done(), f.ended
		if f.mu.Unlock(); over {
			return nil
		}
		select {
		case <-ended:
		case <-time.After(time.Second / allFailuresPerSecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// settle takes no outcome for a bundle that was not ordered.
func (f *failures) settle(own *allowance, gas uint64, o *client.Outcome) {
	f.mu.Lock()
	defer f.mu.Unlock()
	counts := o != nil
	if counts && o.Committed() { // it can be sent again for nothing
		counts = !f.credited.Contains(o.ID)
		f.credited.Add(o.ID, struct{}{})
	}
	for _, a := range []*allowance{own, &f.all} {
		if a.open -= admission.DebtOf(gas, a.perSecond); counts {
			a.Note(o.Reason.Cause, gas, a.perSecond, time.Now())
		}
	}
	close(f.ended)
	f.ended = make(chan struct{})
}

func unpaidGas(n *client.Network, submission []byte) (gas uint64, _ error) {
	var s wire.Submission
	if err := codec.Decode(submission, &s); err != nil {
		return 0, err
	}
	for i := range s.Legs {
		gas += n.UnpaidGas(s.Header.Legs[i].Chain, &s.Legs[i], len(s.Legs) > 1)
	}
	return gas, nil
}
