package state_test

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"

	"harborline.example/harborline/internal/executor/state"
)

// The index moves from the heap to huge pages, and from those to others, which unmaps the first.
func TestALargeTableKeepsItsKeysThroughCollections(t *testing.T) {
	const count = 500_000
	table, keys := state.NewTable(), make([][]byte, count)
	for i := range keys {
		keys[i] = fmt.Append(nil, i)
	}
	for i, key := range keys {
		table.Set(key, key)
		if i%(count/20) == 0 {
			runtime.GC()
			table.Prefetch(keys[i/2:][:count/20]) // at first most are absent
		}
	}
	runtime.GC()
	for _, key := range keys {
		if got := table.Get(key); !bytes.Equal(got, key) {
			t.Fatalf("%s has %q", key, got)
		}
	}
}
