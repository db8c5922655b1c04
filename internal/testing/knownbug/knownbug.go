// Package knownbug marks a test as expected to fail, for a bug in docs/reference/known-issues.md.
package knownbug

// T is the part of testing.TB that Shows uses.
type T interface {
	Helper()
	Fatalf(format string, args ...any)
	Skipf(format string, args ...any)
}

// Shows ends a test that has staged a known bug. broken says how the promise was broken, and is nil if it held.
//
// The test is skipped while the bug shows. It fails once the bug is gone, so that it becomes an ordinary test and
// that page loses its line. Whatever else goes wrong must fail the test in the ordinary way, before this call.
func Shows(t T, broken error) {
	t.Helper()
	if broken == nil {
		t.Fatalf("the known bug is gone: assert the promise here, and take the bug out of docs/reference/known-issues.md")
		return
	}
	t.Skipf("expected failure: %v", broken)
}
