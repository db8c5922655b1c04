//go:build !linux

package host

import "time"

// PreferShortTurns does nothing on this system.
func PreferShortTurns(time.Duration) {}
