//go:build !linux && !windows

package host

import (
	"crypto/rand"
	"time"

	"golang.org/x/sys/unix"
)

func uptime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // on macOS this one goes on while the machine sleeps
	return time.Duration(t.Nano())
}

// bootID lets each start count as a boot.
func bootID() string { return rand.Text() }
