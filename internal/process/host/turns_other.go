//go:build !linux

package host

import "time"

// PreferTurns does nothing on this system.
func PreferTurns(time.Duration) {}
