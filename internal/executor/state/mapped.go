package state

import "sync/atomic"

var mapped atomic.Int64

// MappedBytes is how much memory the process's tables and trees have outside Go's heap.
func MappedBytes() int64 { return mapped.Load() }
