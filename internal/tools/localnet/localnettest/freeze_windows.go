package localnettest

import "testing"

// Freeze skips the test, since no node runs on Windows.
func Freeze(t testing.TB, _ int) (thaw func()) {
	t.Skip("it needs nodes")
	return nil
}
