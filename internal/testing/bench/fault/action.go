package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"harborline.example/harborline/internal/testing/bench/proc"
	"harborline.example/harborline/internal/testing/bench/workload"
)

// action is one occurrence of a fault.
type action struct {
	// prepare, if set, runs for each node that may be hit, this long before the fault.
	prepare func(*victim) error
	lead    time.Duration
	begin   beginning
}

// beginning does a fault and confirms it. It returns undo even with an error. Once ctx has ended, undo starts no node.
type beginning func(ctx context.Context, victims []*victim) (undo func() error, err error)

func (in *Injector) action(f workload.Fault) action {
	switch f.Do {
	case workload.Pause:
		return action{begin: together(func(_ context.Context, v *victim) (func() error, error) {
			return v.thaw, v.freeze()
		})}
	case workload.Isolate:
		return action{begin: in.firewall.isolate}
	case workload.Delay:
		return action{begin: together(func(ctx context.Context, v *victim) (func() error, error) {
			return delayPackets(ctx, v.Host, f.By.Duration(), f.Loses)
		})}
	case workload.Slow:
		return slow()
	case workload.Wipe:
		empty := func(*victim) (string, error) { return os.MkdirTemp(in.scratch, "empty") }
		return action{begin: replaceDisk(in.scratch, empty)}
	case workload.Rewind:
		return rewind(in.scratch)
	default:
		return action{begin: together(func(ctx context.Context, v *victim) (func() error, error) {
			return func() error { return v.revive(ctx) }, v.kill()
		})}
	}
}

// together does a fault to all its nodes at once.
func together(begin func(context.Context, *victim) (func() error, error)) beginning {
	return func(ctx context.Context, victims []*victim) (func() error, error) {
		undos := make([]func() error, len(victims))
		each := func(do func(i int) error) error {
			errs := make([]error, len(victims))
			var all sync.WaitGroup
			for i, v := range victims {
				all.Go(func() {
					if err := do(i); err != nil {
						errs[i] = fmt.Errorf("%s: %w", v.Name, err)
					}
				})
			}
			all.Wait()
			return errors.Join(errs...)
		}
		err := each(func(i int) (err error) {
			undos[i], err = begin(ctx, victims[i])
			return err
		})
		return func() error { return each(func(i int) error { return undos[i]() }) }, err
	}
}

// replaceDisk kills nodes and gives them other data folders. The old ones are only moved aside, since deleting
// them would load the disk that all nodes share.
func replaceDisk(scratch string, disk func(*victim) (string, error)) beginning {
	return together(func(ctx context.Context, v *victim) (func() error, error) {
		undo := func() error { return v.revive(ctx) }
		if err := v.kill(); err != nil {
			return undo, err
		}
		replacement, err := disk(v)
		if err != nil {
			return undo, err
		}
		aside, err := os.MkdirTemp(scratch, "lost")
		if err != nil {
			return undo, err
		}
		v.mu.Lock()
		defer v.mu.Unlock()
		return undo, errors.Join(os.Rename(v.DataDir(), filepath.Join(aside, "data")),
			os.Rename(replacement, v.DataDir()))
	})
}

func rewind(scratch string) action {
	copies := map[*victim]*diskCopy{}
	return action{
		lead: rewindBy,
		prepare: func(v *victim) (err error) {
			copies[v], err = copyDisk(v, scratch)
			return err
		},
		begin: replaceDisk(scratch, func(v *victim) (string, error) { return copies[v].dir, copies[v].verify() }),
	}
}

func slow() action {
	const share = 1.0 / 5
	meters := map[*victim]*proc.CPUMeter{}
	return action{
		lead: slowBaseline,
		prepare: func(v *victim) error {
			meters[v] = &proc.CPUMeter{PID: v.PID}
			meters[v].Lap()
			_, err := proc.CPU(os.Getpid())
			return err
		},
		begin: together(func(ctx context.Context, v *victim) (func() error, error) {
			used, elapsed := meters[v].Lap()
			ctx, stop := context.WithCancel(ctx)
			result := make(chan error, 1)
			go func() { result <- throttle(ctx, v, meters[v], share*used.Seconds()/elapsed.Seconds()) }()
			return func() error {
				stop()
				return <-result
			}, nil
		}),
	}
}

// throttle holds a node to a number of cores by stopping it whenever it has used more than that. Unlike a
// control group, this needs no privilege.
func throttle(ctx context.Context, v *victim, m *proc.CPUMeter, cores float64) (err error) {
	const (
		step = time.Millisecond
		// A stopped node waits until it has earned a period's time, as in a control group. Stopping all its threads
		// costs it milliseconds, so doing that at every step would leave it a third of its allowance.
		period = 100 * time.Millisecond
		// leeway covers the last burst, which there was no time left to pay for.
		leeway = 100 * time.Millisecond
	)
	var credit, allowed, total time.Duration
	stopped, maxCredit := false, time.Duration(cores*float64(period))
	for ; ctx.Err() == nil && err == nil; time.Sleep(step) {
		used, elapsed := m.Lap()
		earned := time.Duration(cores * float64(elapsed))
		credit, allowed, total = min(credit+earned-used, maxCredit), allowed+earned, total+used
		if over := credit < 0 || (stopped && credit < maxCredit); over != stopped {
			stopped, err = over, v.hold(over)
		}
	}
	if stopped {
		err = errors.Join(err, v.hold(false))
	}
	if total > allowed+allowed/10+leeway {
		err = errors.Join(err, fmt.Errorf("it used %v of CPU time, where %v was allowed", total, allowed))
	}
	return err
}
