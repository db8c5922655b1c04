package mend

import "testing"

// EndSearchesSooner spares a test the minute that a hopeless search takes.
func EndSearchesSooner(t *testing.T) {
	usual := maxHashedBytes
	maxHashedBytes = 64 << 20
	t.Cleanup(func() { maxHashedBytes = usual })
}
