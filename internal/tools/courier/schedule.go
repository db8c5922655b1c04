package courier

import (
	"context"
	"sync"
	"time"

	"harborline.example/harborline/internal/tools/turns"
)

const (
	// The pause after a failed attempt doubles from the first to the longest.
	firstPause, longestPause = 20 * time.Millisecond, 2 * time.Second
	// attemptsAtOnce is for one party on one route. All parties together may have twice as many bundles open there.
	attemptsAtOnce = 512
	// Repeats of one size get so much gas a second, and come at most once in leastRest. Nobody pays for them.
	repeatGasPerSecond, leastRest = 12_500_000, 10 * time.Millisecond
	// A commit pays for so many repeats of its own cost, up to mostSpare of rest. So a contended chain's errands are tried often enough.
	repeatsPerCommit, mostSpare = 2, 2 * time.Second
)

// schedule says when each errand is tried. Parties take turns, so one whose errands fail delays mostly its own.
type schedule struct {
	own     *turns.Places[partysRoute]
	byRoute *turns.Places[string] // so that a chain which is down delays no errand without it
	dryRuns *turns.DryRuns[string]
	// A repeat first rests, one at a time for each party and each size. First attempts pass all of them.
	partyRests *turns.Places[string]
	sizeRests  *turns.Places[int]

	mu    sync.Mutex
	spare time.Duration // of rest, which commits have earned
}

type partysRoute struct{ party, route string }

func newSchedule() *schedule {
	return &schedule{
		own: turns.NewPlaces[partysRoute](attemptsAtOnce), byRoute: turns.NewPlaces[string](2 * attemptsAtOnce),
		dryRuns: turns.NewDryRuns[string](), partyRests: turns.NewPlaces[string](1), sizeRests: turns.NewPlaces[int](1),
	}
}

// effort is the work on one errand.
type effort interface {
	cost() turns.Cost // of its next dry run
	dryRun(context.Context) (used uint64, _ error)
	submit(context.Context) error
	failed(error)
}

// pursue makes attempts until one succeeds, or the context ends.
func (s *schedule) pursue(ctx context.Context, party string, e effort) {
	for pause := firstPause; ctx.Err() == nil; pause = min(2*pause, longestPause) {
		err := s.attempt(ctx, party, e)
		if err == nil || ctx.Err() != nil {
			return
		}
		e.failed(err)
		sleep(ctx, pause)
		s.rest(ctx, party, e.cost())
	}
}

// attempt keeps the party's place for a while after a failure. That bounds its failures a second, however fast it places errands.
func (s *schedule) attempt(ctx context.Context, party string, e effort) error {
	cost := e.cost()
	leave, err := s.own.Take(ctx, partysRoute{party, cost.Route}, 1)
	if err != nil {
		return err
	}
	if err = s.dryRuns.Run(ctx, party, cost, func() (uint64, error) { return e.dryRun(ctx) }); err == nil {
		err = s.byRoute.Run(ctx, cost.Route, 1, func() error { return e.submit(ctx) })
	}
	if err != nil && ctx.Err() == nil {
		time.AfterFunc(longestPause, leave)
	} else {
		leave()
	}
	return err
}

func restOf(c turns.Cost) time.Duration {
	return max(leastRest, time.Duration(c.Counted())*time.Second/repeatGasPerSecond)
}

func (s *schedule) rest(ctx context.Context, party string, c turns.Cost) {
	_ = s.partyRests.Run(ctx, party, 1, func() error { // which fails only with the context
		return s.sizeRests.Run(ctx, c.Size(), 1, func() error {
			s.mu.Lock()
			spared := min(s.spare, restOf(c))
			s.spare -= spared
			s.mu.Unlock()
			sleep(ctx, restOf(c)-spared)
			return nil
		})
	})
}

// credit takes the cost of an errand that has committed.
func (s *schedule) credit(c turns.Cost) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spare = min(s.spare+repeatsPerCommit*restOf(c), mostSpare)
}
