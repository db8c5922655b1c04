package server

import (
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
)

const cacheShards = 64

// value is a key's in every block from one to the newest.
type value struct {
	since uint64
	bytes []byte
}

// stateCache has the keys that were last written or read from disk.
type stateCache struct {
	block  atomic.Uint64 // the newest, from before its first change is put
	shards [cacheShards]cacheShard
}

// cacheShard forgets its older half when the younger is full.
type cacheShard struct {
	mu         sync.Mutex
	young, old map[string]value
	youngBytes int
}

func (c *stateCache) lock(key string) *cacheShard {
	s := &c.shards[xxhash.Sum64String(key)%cacheShards]
	s.mu.Lock()
	return s
}

// advance must return before the block shows.
func (c *stateCache) advance(b *block) {
	c.block.Store(b.number())
	for key, bytes := range b.body.changes {
		c.put(key, value{b.number(), bytes})
	}
}

func (c *stateCache) get(key string) (v value, found bool) {
	s := c.lock(key)
	defer s.mu.Unlock()
	if v, found = s.young[key]; !found {
		v, found = s.old[key]
	}
	return v, found
}

// put ignores a value that is not of the newest block.
func (c *stateCache) put(key string, v value) {
	const halfBytes, bytesPerEntry = 64 << 20 / cacheShards, 96
	s := c.lock(key)
	defer s.mu.Unlock()
	if v.since != c.block.Load() {
		return
	}
	if s.young == nil || s.youngBytes > halfBytes {
		s.young, s.old, s.youngBytes = map[string]value{}, s.young, 0
	}
	before := len(s.young)
	if s.young[key] = v; len(s.young) > before || len(v.bytes) > common.HashLength {
		s.youngBytes += bytesPerEntry + len(key) + len(v.bytes)
	}
}
