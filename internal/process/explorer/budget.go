package explorer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
)

const (
	// answerLife is how long an answer is shared, and so the least time between a page's requests.
	answerLife = time.Second
	// computeLife bounds the work on one answer.
	computeLife = 5 * time.Second

	// Pages are told to come back visitCost apart, which is 100 requests a second in all. Each waits longer the more
	// there are, up to longestWait.
	visitCost   = 10 * time.Millisecond
	longestWait = time.Minute

	// Each search uses up a stretch of time: with 40 chains there are five a second, after a burst of 25. More are
	// refused. That also bounds the answers that are kept.
	searchCost         = 100 * time.Millisecond
	searchCostPerChain = 2500 * time.Microsecond
	searchBurst        = 5 * time.Second

	// Pages that repeat a search are told to come back refreshSpacing times its cost apart, which leaves room for new searches.
	refreshSpacing = 2
)

var errBusy = connect.NewError(connect.CodeResourceExhausted, errors.New("too many searches at once"))

// pacer hands out stretches of time, one after another.
type pacer struct {
	mu   sync.Mutex
	free time.Time
}

// book takes the first free stretch that starts at least some time from now, and returns how far off that is. If it
// is past most, it takes nothing and returns most and false.
func (p *pacer) book(least, length, most time.Duration) (time.Duration, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	wait := max(p.free.Sub(now), least)
	if wait > most {
		return most, false
	}
	p.free = now.Add(wait + length)
	return wait, true
}

// searchBudget takes searches up to searchBurst ahead. A caller within an equal share of that may go twice as far.
type searchBudget struct {
	mu     sync.Mutex
	pacer  pacer
	booked []bookedSearch
}

type bookedSearch struct {
	caller string
	cost   time.Duration
	end    time.Time
}

func (b *searchBudget) take(caller string, cost time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, held, most := time.Now(), map[string]time.Duration{caller: cost}, searchBurst
	b.booked = slices.DeleteFunc(b.booked, func(s bookedSearch) bool { return !s.end.After(now) })
	for _, s := range b.booked {
		held[s.caller] += s.cost
	}
	if held[caller] <= max(searchBurst/time.Duration(len(held)), cost) {
		most *= 2
	}
	wait, ok := b.pacer.book(0, cost, most)
	if ok {
		b.booked = append(b.booked, bookedSearch{caller, cost, now.Add(wait + cost)})
	}
	return ok
}

// answers computes each answer once for all who want it meanwhile, and for answerLife from its start.
type answers struct {
	mu    sync.Mutex
	byKey map[string]*sharedAnswer
}

type sharedAnswer struct {
	ready chan struct{}
	answer
}

func (a *answers) get(key string, compute func(context.Context) (any, error)) *sharedAnswer {
	a.mu.Lock()
	defer a.mu.Unlock()
	if shared := a.byKey[key]; shared != nil {
		return shared
	}
	if a.byKey == nil {
		a.byKey = map[string]*sharedAnswer{}
	}
	shared := &sharedAnswer{ready: make(chan struct{})}
	a.byKey[key] = shared
	go func() {
		began := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), computeLife)
		value, err := compute(ctx)
		cancel()
		shared.answer = newAnswer(value, err)
		close(shared.ready)
		if !errors.Is(err, errBusy) {
			time.Sleep(answerLife - time.Since(began))
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.byKey, key)
	}()
	return shared
}
