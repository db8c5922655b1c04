package server

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"harborline.example/harborline/evm/record"
)

const (
	// The follower waits for the disk once so many blocks are unwritten.
	maxUnwritten = 32
	// So many written blocks stay in memory, for the clients that poll.
	keptWritten = 4
	// A crash loses what came after the last flush, which the server then follows again. A busy chain flushes sooner, by size.
	flushInterval = 30 * time.Second
)

// store holds a chain's blocks, and the state after each. A block shows as soon as it is added, and is written behind that.
type store struct {
	disk      *disk
	unwritten chan *block

	mu     sync.RWMutex
	recent []*block      // the newest blocks, oldest first; its elements never change, and all older blocks are on disk
	grown  chan struct{} // is closed when the next block comes
	newest stateCache
}

func newStore(d *disk) *store {
	return &store{disk: d, unwritten: make(chan *block, maxUnwritten), recent: []*block{d.head()}, grown: make(chan struct{})}
}

// add takes the next block. Only the follower calls it.
func (s *store) add(ctx context.Context, b *block) error {
	s.mu.Lock()
	for key, bytes := range b.body.changes {
		s.newest.put(key, value{b.number(), bytes})
	}
	s.recent = append(s.recent, b)
	close(s.grown)
	s.grown = make(chan struct{})
	s.mu.Unlock()
	select {
	case s.unwritten <- b:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// write takes blocks to the disk until the context ends.
func (s *store) write(ctx context.Context) (err error) {
	flushes := time.Tick(flushInterval)
	for err == nil {
		select {
		case b := <-s.unwritten:
			err = s.writeBlock(b)
		case <-flushes:
			err = s.disk.db.Flush()
		case <-ctx.Done():
			return nil
		}
	}
	return err
}

func (s *store) writeBlock(b *block) error {
	if err := s.disk.write(b); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.recent[0].number()+keptWritten <= b.number() {
		s.recent = slices.Clone(s.recent[1:])
	}
	return nil
}

// inMemory must be called before the disk is read, since a block leaves memory only once it is there.
func (s *store) inMemory() []*block {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.recent
}

func (s *store) head() *block {
	recent := s.inMemory()
	return recent[len(recent)-1]
}

// await returns a block once the chain has it.
func (s *store) await(ctx context.Context, number uint64) (*block, error) {
	for ctx.Err() == nil {
		s.mu.RLock()
		grown := s.grown
		s.mu.RUnlock()
		if b := s.numbered(number); b != nil {
			return b, nil
		}
		select {
		case <-grown:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// numbered, hashed, transaction and transactionAt return nil for what the chain lacks.
func (s *store) numbered(number uint64) *block {
	recent := s.inMemory()
	if first := recent[0].number(); number < first {
		return s.disk.block(number)
	} else if number-first < uint64(len(recent)) {
		return recent[number-first]
	}
	return nil
}

func (s *store) hashed(hash common.Hash) *block {
	for _, b := range s.inMemory() {
		if b.hash == hash {
			return b
		}
	}
	return s.disk.hashed(hash)
}

func (s *store) transaction(hash common.Hash) *minedTx {
	for _, b := range slices.Backward(s.inMemory()) {
		if m := b.body.byHash[hash]; m != nil {
			return m
		}
	}
	return s.disk.transaction(hash)
}

func (s *store) transactionAt(b *block, index uint) *minedTx {
	if b == nil || uint64(index) >= b.count {
		return nil
	} else if b.stored {
		return s.disk.transactionAt(b, index)
	}
	return b.txs[index]
}

func (s *store) transactions(b *block) iter.Seq[*minedTx] {
	if b.stored && b.count > 0 {
		return s.disk.transactions(b)
	}
	return slices.Values(b.txs)
}

func (s *store) credits(b *block) []credit {
	if b.stored {
		return s.disk.credits(b)
	}
	return b.body.credits
}

// stateAfter takes the number of a block that the chain has.
func (s *store) stateAfter(number uint64) record.State {
	return func(key string) []byte {
		s.mu.RLock()
		v, cached := s.newest.get(key)
		recent := s.recent
		s.mu.RUnlock()
		if cached && v.since <= number {
			return v.bytes
		}
		for _, b := range slices.Backward(recent) {
			if bytes, changed := b.body.changes[key]; changed && b.number() <= number {
				return bytes
			}
		}
		bytes := s.disk.value(key, number)
		if !s.mu.TryLock() { // to wait would hold up all readers, and the follower
			return bytes
		}
		defer s.mu.Unlock()
		if s.recent[len(s.recent)-1].number() == number {
			s.newest.put(key, value{number, bytes})
		}
		return bytes
	}
}

func (s *store) latest() record.State { return s.stateAfter(s.head().number()) }

// value is a key's in every block from one to the newest.
type value struct {
	since uint64
	bytes []byte
}

// stateCache has the keys that were last written or read from disk. It forgets its older half when the younger is full.
type stateCache struct {
	young, old map[string]value
	youngBytes int
}

func (c *stateCache) get(key string) (v value, found bool) {
	if v, found = c.young[key]; !found {
		v, found = c.old[key]
	}
	return v, found
}

func (c *stateCache) put(key string, v value) {
	const halfBytes, bytesPerEntry = 64 << 20, 96
	if c.young == nil || c.youngBytes > halfBytes {
		*c = stateCache{young: map[string]value{}, old: c.young}
	}
	before := len(c.young)
	if c.young[key] = v; len(c.young) > before || len(v.bytes) > common.HashLength {
		c.youngBytes += bytesPerEntry + len(key) + len(v.bytes)
	}
}

// overlay is a state with changes on top of it.
type overlay struct {
	below   record.State
	changes map[string][]byte // nil for a key that was deleted
}

func overlayOn(below record.State) *overlay { return &overlay{below, map[string][]byte{}} }

func (o *overlay) get(key string) []byte {
	if bytes, changed := o.changes[key]; changed {
		return bytes
	}
	return o.below(key)
}

// set copies the bytes, or a cached word would keep a whole span in memory.
func (o *overlay) set(key string, bytes []byte) { o.changes[key] = append([]byte(nil), bytes...) }

func (o *overlay) apply(r *record.Record) { r.Apply(o.get, o.set) }
