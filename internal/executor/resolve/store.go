package resolve

import (
	"errors"
	"fmt"
	"strings"

	"harborline.example/harborline/app"
)

// Store holds a chain's final state, in memory or on a disk.
type Store interface {
	// Read returns a key's value, or nil. The bytes must not change until the Step or Query returns, and are not kept.
	Read(key string) ([]byte, error)
}

// Lister is a Store whose keys a migration can visit.
type Lister interface {
	// Keys returns those with a prefix, in any order.
	Keys(prefix string) ([]string, error)
}

// PartLister is a Lister whose keys may not fit in memory.
type PartLister interface {
	// FirstKeys returns the lowest of the keys with a prefix that come after one, in any order, and how many further ones there are.
	// It returns at least one if there are any.
	FirstKeys(prefix, after string) (keys []string, further uint64, _ error)
}

// Prefetcher is a Store that can be told of keys that may soon be read. It must not keep them. No result depends on it.
type Prefetcher interface{ Prefetch(keys [][]byte) }

// State is final state as the rules and the calls read it, without errors.
type State interface {
	Get(key string) []byte
}

// ErrUnreadable says that a Store has failed. That is one replica's trouble, so it must stop that replica, and never become an
// outcome or an answer.
var ErrUnreadable = errors.New("the chain's state cannot be read")

// Guard makes a State of a Store. A read that fails unwinds its caller with an app.Halt, and so does every later one. Whoever
// uses a Guard must defer its Catch.
type Guard struct {
	store Store
	err   error
}

// NewGuard returns a Guard whose store has not failed yet.
func NewGuard(store Store) *Guard { return &Guard{store: store} }

// Get implements State.
func (g *Guard) Get(key string) (value []byte) {
	if g.err == nil {
		value, g.err = g.store.Read(key)
	}
	g.haltIfFailed()
	return value
}

// haltIfFailed also follows each run, since a machine recovers the Halt.
func (g *Guard) haltIfFailed() {
	if g.err != nil {
		panic(app.Halt{})
	}
}

// Keys is that of a Lister, in the manner of Get.
func (g *Guard) Keys(prefix string) (keys []string) {
	switch lister, ok := g.store.(Lister); {
	case g.err != nil:
	case ok:
		keys, g.err = lister.Keys(prefix)
	default:
		g.err = errors.New("a migration needs a store that lists its keys")
	}
	g.haltIfFailed()
	return keys
}

func (g *Guard) firstKeys(prefix, after string) (keys []string, further uint64) {
	lister, ok := g.store.(PartLister)
	if !ok || g.err != nil {
		return g.Keys(prefix), 0
	}
	keys, further, g.err = lister.FirstKeys(prefix, after)
	g.haltIfFailed()
	return keys, further
}

// Catch ends the unwinding after a failed read, and replaces a function's error. It does so also if the application has
// recovered the Halt and gone on.
func (g *Guard) Catch(err *error) {
	if g.err != nil {
		_ = recover()
		*err = fmt.Errorf("%w: %w", ErrUnreadable, g.err)
	}
}

// Map is a Store and a State in memory.
type Map map[string][]byte

// Get implements State.
func (m Map) Get(key string) []byte { return m[key] }

// Apply makes the writes.
func (m Map) Apply(writes []Write) {
	for _, w := range writes {
		if w.Value == nil {
			delete(m, w.Key)
		} else {
			m[w.Key] = w.Value
		}
	}
}

// Read implements Store.
func (m Map) Read(key string) ([]byte, error) { return m[key], nil }

// Keys implements Lister.
func (m Map) Keys(prefix string) (keys []string, _ error) {
	for key := range m {
		if strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	return keys, nil
}
