package server

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/semaphore"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/server/jsonrpc"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/protocol/wire"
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
	byCaller map[jsonrpc.Caller]*allowance
	swept    time.Time
	credited lru.BasicLRU[client.ID, struct{}]
	turn     *semaphore.Weighted // is held by the first bundle that waits for any room at all
	ended    chan struct{}       // is closed when the next bundle ends
}

// stake is what a bundle needs room for.
type stake struct {
	route string // its set of chains
	gas   uint64 // that it may leave unpaid
}

// allowance is that of a caller, or of the server.
type allowance struct {
	admission.Failures
	perSecond uint64
	open      time.Duration    // the debt that its open bundles could add
	lanes     map[string]*lane // by route
	// These are only a caller's.
	claimed time.Duration       // is like open, but includes the bundles that wait only for the server's room
	turn    *semaphore.Weighted // is held by the first that waits to claim
}

// lane has an allowance's bundles of one route. Those that wait for a stopped chain are thus in no others' way.
type lane struct {
	bundles int // open or waiting
	open    time.Duration
	turn    *semaphore.Weighted // is held by the first that waits
}

func newFailures() *failures {
	f := &failures{credited: lru.NewBasicLRU[client.ID, struct{}](keptCommits), ended: make(chan struct{}), turn: semaphore.NewWeighted(1)}
	f.all = allowance{perSecond: allFailuresPerSecond, lanes: map[string]*lane{}}
	f.byCaller = map[jsonrpc.Caller]*allowance{}
	return f
}

// of needs the lock. It forgets callers with neither bundles nor debts, who are like new ones.
func (f *failures) of(caller jsonrpc.Caller) *allowance {
	if now := time.Now(); now.Sub(f.swept) > time.Second {
		f.swept = now
		maps.DeleteFunc(f.byCaller, func(_ jsonrpc.Caller, a *allowance) bool { return len(a.lanes) == 0 && a.Debt(now) == 0 })
	}
	if f.byCaller[caller] == nil {
		f.byCaller[caller] = &allowance{perSecond: failuresPerSecond, lanes: map[string]*lane{}, turn: semaphore.NewWeighted(1)}
	}
	return f.byCaller[caller]
}

// join needs the lock, and leave takes it.
func (f *failures) join(a *allowance, route string) (_ *lane, leave func()) {
	l := a.lanes[route]
	if l == nil {
		l = &lane{turn: semaphore.NewWeighted(1)}
		a.lanes[route] = l
	}
	l.bundles++
	return l, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if l.bundles--; l.bundles == 0 {
			delete(a.lanes, route)
		}
	}
}

// room is what is left of the server's allowance.
func (f *failures) room() time.Duration {
	return admission.FailureBurst - f.all.Debt(time.Now()) - f.all.open
}

// limit submits a bundle, unless too many of its caller's have failed.
func (f *failures) limit(
	ctx context.Context, caller jsonrpc.Caller, s stake, submit func() (*client.Outcome, error),
) (*client.Outcome, error) {
	return f.limitBehind(ctx, caller, s, func() (func(), error) { return func() {}, nil }, submit)
}

// gate is passed by a bundle that its caller can afford, and left once the server can too.
type gate func() (leave func(), _ error)

func (f *failures) limitBehind(
	ctx context.Context, caller jsonrpc.Caller, s stake, g gate, submit func() (*client.Outcome, error),
) (*client.Outcome, error) {
	f.mu.Lock()
	own := f.of(caller)
	ownLane, leaveOwn := f.join(own, s.route)
	sharedLane, leaveShared := f.join(&f.all, s.route)
	f.mu.Unlock()
	defer leaveOwn()
	defer leaveShared()
	if err := f.admit(ctx, own, ownLane, sharedLane, s, g); err != nil {
		return nil, err
	}
	var end *client.Outcome
	defer func() { f.settle(own, s, end) }()
	o, err := submit()
	if err == nil {
		end = o
	} else if ctx.Err() != nil { // as for the gateway, to hang up is to fail
		end = &client.Outcome{Reason: client.Reason{Cause: client.Failed}}
	}
	return o, err
}

// admit waits until the caller and the server could both afford a failure. The more a caller or a route has taken, the more of the
// server's room it must leave to others: a caller up to half, and a route up to a quarter.
func (f *failures) admit(ctx context.Context, own *allowance, ownLane, sharedLane *lane, s stake, g gate) error {
	if err := takeTurn(ctx, ownLane.turn); err != nil {
		return err
	}
	defer ownLane.turn.Release(1)
	var refused bool
	if err := f.await(ctx, func() bool {
		refused = own.TooMany(time.Now())
		used := own.Debt(time.Now()) + ownLane.open
		return refused || used == 0 || used <= min(admission.FailureBurst, 2*f.room())
	}); err != nil {
		return err
	} else if refused {
		return errFailures
	}
	debt := admission.DebtOf(s.gas, own.perSecond)
	if err := f.claim(ctx, own, debt); err != nil {
		return err
	}
	err := f.takeRoom(ctx, own, sharedLane, s, g)
	if err != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		own.claimed -= debt
	}
	return err
}

// claim has a caller's routes together leave a quarter of the server's room, as one route does. Two full lanes always pass.
// Its debt counts too, since a hang-up turns a claim into debt and frees no room.
func (f *failures) claim(ctx context.Context, own *allowance, debt time.Duration) error {
	if err := takeTurn(ctx, own.turn); err != nil {
		return err
	}
	defer own.turn.Release(1)
	return f.await(ctx, func() bool {
		left := f.room()*allFailuresPerSecond/failuresPerSecond - (own.claimed - own.open)
		if own.claimed+own.Debt(time.Now()) > max(2*admission.FailureBurst, 3*left) {
			return false
		}
		own.claimed += debt
		return true
	})
}

func (f *failures) takeRoom(ctx context.Context, own *allowance, sharedLane *lane, s stake, g gate) error {
	leave, err := g()
	if err != nil {
		return err
	}
	defer leave()
	if err := takeTurn(ctx, sharedLane.turn); err != nil {
		return err
	}
	defer sharedLane.turn.Release(1)
	if err := f.await(ctx, func() bool { return sharedLane.open <= max(0, 3*f.room()) }); err != nil {
		return err
	}
	if err := takeTurn(ctx, f.turn); err != nil {
		return err
	}
	defer f.turn.Release(1)
	return f.await(ctx, func() bool {
		if f.room() < 0 {
			return false
		}
		own.addOpen(s, 1)
		f.all.addOpen(s, 1)
		return true
	})
}

func (a *allowance) addOpen(s stake, bundles int) {
	debt := time.Duration(bundles) * admission.DebtOf(s.gas, a.perSecond)
	a.open += debt
	a.lanes[s.route].open += debt
}

func takeTurn(ctx context.Context, turn *semaphore.Weighted) error {
	if turn.TryAcquire(1) {
		return nil
	}
	return turn.Acquire(ctx, 1)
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
func (f *failures) settle(own *allowance, s stake, o *client.Outcome) {
	f.mu.Lock()
	defer f.mu.Unlock()
	own.claimed -= admission.DebtOf(s.gas, own.perSecond)
	counts := o != nil
	if counts && o.Committed() { // it can be sent again for nothing
		counts = !f.credited.Contains(o.ID)
		f.credited.Add(o.ID, struct{}{})
	}
	for _, a := range []*allowance{own, &f.all} {
		if a.addOpen(s, -1); counts {
			a.Note(o.Reason.Cause, s.gas, a.perSecond, time.Now())
		}
	}
	close(f.ended)
	f.ended = make(chan struct{})
}

func stakeOf(n *client.Network, submission []byte) (stake, error) {
	var s wire.Submission
	if err := codec.Decode(submission, &s); err != nil {
		return stake{}, err
	}
	var gas uint64
	chains := make([]wire.ChainID, len(s.Legs))
	for i := range s.Legs {
		chains[i] = s.Header.Legs[i].Chain
		gas += n.UnpaidGas(chains[i], &s.Legs[i], len(s.Legs) > 1)
	}
	return stake{routeOf(chains...), gas}, nil
}
