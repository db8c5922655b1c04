package explorer

import (
	"slices"
	"sync"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/wire"
)

// keptAborts of bundles are kept, and as many of transactions, so that neither kind crowds out the other.
const keptAborts = 100

// aborts keeps the last aborts that the explorer has seen, which a busy gateway forgets within a second.
type aborts struct {
	mu                    sync.Mutex
	bundles, transactions []gateway.Finished // newest first
}

// collect adds those that the gateway still has, and returns all.
func (a *aborts) collect(source Source) []gateway.Finished {
	a.mu.Lock()
	defer a.mu.Unlock()
	merge := func(kept []gateway.Finished, bundles bool) []gateway.Finished {
		list := source.Recent(keptAborts, func(f *gateway.Finished) bool {
			return f.Cause != wire.Committed && (len(f.Chains()) > 1) == bundles
		})
		for _, old := range kept {
			if len(list) < keptAborts && !slices.ContainsFunc(list, func(f gateway.Finished) bool { return f.ID == old.ID }) {
				list = append(list, old)
			}
		}
		return list
	}
	a.bundles, a.transactions = merge(a.bundles, true), merge(a.transactions, false)
	return slices.Concat(a.bundles, a.transactions)
}
