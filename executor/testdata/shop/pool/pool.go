// Package pool is another chain's application.
package pool

import "harborline.example/harborline/app"

var _ = app.NewCounters[uint64]("credit")

// Price is one of its messages.
type Price struct{ Price uint64 }
