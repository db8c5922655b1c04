package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/testing/bench/proc"
	"harborline.example/harborline/internal/tools/localnet"
)

// victim is a node with the count of the faults on it.
type victim struct {
	*localnet.Node
	restarted func()

	mu           sync.Mutex
	kills, holds int
	copies       []*diskCopy // that may share files with its disk
}

// kill returns once the process is gone. A node that had already ended by itself was not killed.
func (v *victim) kill() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.kills++
	v.Kill()
	return v.Failure()
}

func (v *victim) revive(ctx context.Context) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.kills--; v.kills > 0 || ctx.Err() != nil {
		return nil
	}
	for _, c := range v.copies {
		if err := c.detach(); err != nil {
			return err
		}
	}
	v.copies = nil
	defer v.restarted()
	if err := v.Start(); err != nil || v.holds == 0 {
		return err
	}
	return v.Signal(system.Pause)
}

// hold adds or removes one reason for the node to be stopped.
func (v *victim) hold(on bool) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	var signal os.Signal = system.Pause
	if on {
		v.holds++
	} else if v.holds--; v.holds == 0 {
		signal = system.Continue
	}
	if v.kills > 0 {
		return nil
	}
	return v.Signal(signal)
}

// freeze returns once every thread of the node has stopped. Call thaw whatever it returns.
func (v *victim) freeze() error {
	const patience = 10 * time.Second // a thread stops only once its write or sync has returned
	if err := v.hold(true); err != nil {
		return err
	}
	for began := time.Now(); time.Since(began) < patience; time.Sleep(200 * time.Microsecond) {
		pid := v.PID()
		if stopped, err := proc.Stopped(pid); stopped || pid == 0 || errors.Is(err, errors.ErrUnsupported) {
			return nil
		}
	}
	return fmt.Errorf("it was still running after %v", patience)
}

func (v *victim) thaw() error { return v.hold(false) }
