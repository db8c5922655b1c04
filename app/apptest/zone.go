package apptest

import (
	"testing"
	"time"
)

// Tests run calls in UTC, as an executor does. A variable that a package sets before this keeps the host's zone, and so
// does a program that is no test.
func init() {
	if testing.Testing() {
		time.Local = time.FixedZone("UTC", 0)
	}
}
