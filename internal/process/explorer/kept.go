package explorer

import (
	"maps"
	"slices"
	"sync"
)

// kept is a map that forgets its oldest entries. It is safe for concurrent use.
type kept[K comparable, V any] struct {
	mu           sync.Mutex
	newer, older map[K]V
}

// put keeps the entry until at least room others have been put, and at most twice as many.
func (k *kept[K, V]) put(key K, value V, room int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.newer == nil || len(k.newer) == room {
		k.newer, k.older = map[K]V{}, k.newer
	}
	k.newer[key] = value
}

func (k *kept[K, V]) get(key K) (value V, found bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if value, found = k.newer[key]; !found {
		value, found = k.older[key]
	}
	return value, found
}

// keys may give one twice.
func (k *kept[K, V]) keys() []K {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.AppendSeq(slices.Collect(maps.Keys(k.newer)), maps.Keys(k.older))
}
