// Package watch has those who watch both sides of a port: wardens, the guardian and relays. Each computes the statements itself.
package watch

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/port/ethereum"
)

// Port is both sides of one.
type Port struct {
	Chain    string
	Contract *ethereum.Contract
	Domain   ethereum.Domain
	// Folder gets the statements' leaves.
	Folder string
	// Pause is the time between two looks at Ethereum.
	Pause time.Duration
	Log   *slog.Logger
	// Records are those of the wardens that use this Port.
	Records []*Record

	history atomic.Pointer[history] // nil until it has caught up
	shelf   shelf
	failing atomic.Int32 // how many tasks have failed at their last step
}

// errBehind says that the port's history has not been read to its end.
var errBehind = errors.New("the port's observer has not caught up")

// known never waits, however busy the port's history keeps its reader.
func (p *Port) known() (*history, error) {
	if h := p.history.Load(); h != nil {
		return h, nil
	}
	return nil, errBehind
}

// Ready reports whether the port's history has been read, and each task has succeeded at its last step.
func (p *Port) Ready() bool { return p.history.Load() != nil && p.failing.Load() == 0 }

// stop is a failure that no repetition mends.
type stop struct{ error }

func (s stop) Unwrap() error { return s.error }

// IsForGood reports whether an error of this package needs an operator.
func IsForGood(err error) bool {
	_, is := errors.AsType[stop](err)
	return is
}

// CheckReal must pass before anybody acts on Ethereum. A drill has the real network's id, so the real contract would obey its watchers.
func CheckReal(n *client.Network) error {
	if n.Genesis.Drill {
		return stop{errors.New("this is a drill's genesis, and a signature, a veto or a deployment would act on the real Ethereum")}
	}
	return nil
}

// task is a step that is taken again and again.
type task struct {
	*Port
	what    string
	failure string // of its last step
}

// note logs each new failure once.
func (t *task) note(err error) {
	switch {
	case err == nil && t.failure != "":
		if t.failure != errBehind.Error() {
			t.Log.Info(t.what + " works again")
		}
		t.end()
	case err != nil && err.Error() != t.failure:
		if t.failure == "" {
			t.failing.Add(1)
		}
		if t.failure = err.Error(); !errors.Is(err, errBehind) {
			t.Log.Warn(t.what+" has failed, and will be tried again", "error", err)
		}
	}
}

func (t *task) end() {
	if t.failure != "" {
		t.failing.Add(-1)
	}
	t.failure = ""
}

// repeat takes a step until ctx ends or it returns a stop.
func (t *task) repeat(ctx context.Context, pause time.Duration, step func(context.Context) error) error {
	defer t.end()
	for {
		err := step(ctx)
		if ctx.Err() != nil {
			return nil
		} else if IsForGood(err) {
			return err
		}
		t.note(err)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pause):
		}
	}
}

// every returns a task that takes a step after each pause.
func (p *Port) every(pause time.Duration, what string, step func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error { return (&task{Port: p, what: what}).repeat(ctx, pause, step) }
}

// Together ends all with the first that ends.
func Together(ctx context.Context, tasks ...func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	for _, task := range tasks {
		group.Go(func() error {
			defer cancel()
			return task(ctx)
		})
	}
	return group.Wait()
}
