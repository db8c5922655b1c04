// Package cputime tells how much the process has computed, and whether its machine has time to spare.
package cputime

import (
	"time"

	"harborline.example/harborline/internal/base/system"
)

// Used is the processor time of all threads so far. It stands still while the process is paused.
func Used() time.Duration { return system.ProcessorTime() }
