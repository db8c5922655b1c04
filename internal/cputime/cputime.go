// Package cputime tells how much the process has computed, and whether its machine has time to spare.
package cputime

import (
	"syscall"
	"time"
)

// Used is the processor time of all threads so far. It stands still while the process is paused.
func Used() time.Duration {
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // it cannot fail with these arguments
	return time.Duration(own.Utime.Nano() + own.Stime.Nano())
}
