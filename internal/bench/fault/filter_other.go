//go:build !linux

package fault

import (
	"context"
	"errors"
)

// CanIsolate says why this system cannot cut nodes off.
func CanIsolate() error { return errors.New("the isolate fault needs Linux") }

func filterSockets(int, rule) error { return CanIsolate() }

// RunInNamespace only says why this system cannot cut nodes off.
func RunInNamespace(context.Context) (ran bool, err error) { return false, CanIsolate() }
