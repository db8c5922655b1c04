//go:build !linux

package fault

import (
	"context"
	"errors"
	"time"
)

// CanIsolate says why this system cannot cut nodes off.
func CanIsolate() error { return errors.New("the isolate and delay faults need Linux") }

func filterSockets(int, rule) error { return CanIsolate() }

// RunInNamespace only says why this system cannot cut nodes off.
func RunInNamespace(context.Context, bool) (ran bool, err error) { return false, CanIsolate() }

func delayPackets(context.Context, string, time.Duration, float64) (func() error, error) {
	return func() error { return nil }, CanIsolate()
}
