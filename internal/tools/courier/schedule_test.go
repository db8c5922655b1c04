package courier

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/tools/turns"
)

// scene is a courier's schedule before an executor, which runs the dry runs in the order that they came.
type scene struct {
	*schedule
	ctx      context.Context
	executor chan struct{}
	runs     atomic.Int64
	tasks    sync.WaitGroup
}

func inScene(t *testing.T, play func(*testing.T, *scene)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		s := &scene{schedule: newSchedule(), ctx: ctx, executor: make(chan struct{}, 1)}
		defer s.tasks.Wait()
		defer stop()
		play(t, s)
	})
}

// chore is an errand whose first dry runs fail.
type chore struct {
	*scene
	gas      uint64
	failures int
}

const always = 1 << 30

func (c *chore) cost() turns.Cost             { return turns.Cost{Gas: c.gas} }
func (c *chore) failed(error)                 {}
func (c *chore) submit(context.Context) error { c.credit(c.cost()); return nil }

func (c *chore) dryRun(context.Context) (uint64, error) {
	c.runs.Add(1)
	c.executor <- struct{}{}
	time.Sleep(time.Duration(c.gas) * 10 * time.Nanosecond)
	<-c.executor
	if c.failures--; c.failures >= 0 {
		return c.gas, errors.New("it fails")
	}
	return c.gas, nil
}

func (s *scene) carry(party string, gas uint64, failures int) time.Duration {
	began := time.Now()
	ctx, end := context.WithTimeout(s.ctx, 30*time.Second)
	defer end()
	s.pursue(ctx, party, &chore{s, gas, failures})
	return time.Since(began)
}

func TestErrandsThatBurnGasDelayOnlyTheirParties(t *testing.T) {
	for _, parties := range []int{1, 4, 2000} {
		inScene(t, func(t *testing.T, s *scene) {
			for i := range 2000 {
				s.tasks.Go(func() { s.carry(fmt.Sprint(i%parties), 5_000_000, always) })
			}
			for range 20 {
				time.Sleep(time.Second)
				require.Less(t, s.carry("sound", 100_000, 0), 250*time.Millisecond)
				require.Less(t, s.carry("late", 100_000, 2), time.Second)
			}
		})
	}
}

func TestUnfundedErrandsLeaveAQuotaToOthers(t *testing.T) {
	for _, c := range []struct{ parties, perSecond int }{{1, 150}, {1 << 20, 150}, {1, 1000}} {
		inScene(t, func(t *testing.T, s *scene) {
			for second := range 10 {
				before := s.runs.Load()
				for i := range c.perSecond {
					s.tasks.Go(func() { s.carry(fmt.Sprint((second*c.perSecond+i)%c.parties), 0, always) })
					time.Sleep(time.Second / time.Duration(c.perSecond))
				}
				require.Zero(t, s.carry("funded", 0, 0))
				require.Less(t, s.runs.Load()-before, int64(600))
			}
		})
	}
}

func TestCommitsPayForRepeats(t *testing.T) {
	inScene(t, func(t *testing.T, s *scene) {
		var slowest atomic.Int64
		for range 2000 { // at twice the rate at which unpaid repeats go
			s.tasks.Go(func() { slowest.Store(max(slowest.Load(), int64(s.carry("contended", 0, 1)))) })
			time.Sleep(leastRest / 2)
		}
		s.tasks.Wait()
		require.Less(t, time.Duration(slowest.Load()), 100*time.Millisecond)
	})
}

func TestManyPartiesDelayNoErrandOfTheirOwnSize(t *testing.T) {
	var broken error
	inScene(t, func(_ *testing.T, s *scene) {
		for i := range 400 {
			s.tasks.Go(func() { s.carry(fmt.Sprint(i), 5_000_000, always) })
		}
		synctest.Wait()
		if took := s.carry("sound", 5_000_000, 0); took > time.Second {
			broken = fmt.Errorf("a large errand waited for %v behind those of 400 parties", took)
		}
	})
	knownbug.Shows(t, broken)
}
