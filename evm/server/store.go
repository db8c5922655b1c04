package server

import (
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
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

	// Readers take no lock that the follower or other readers hold for long.
	shown  atomic.Pointer[shown]
	change sync.Mutex // of shown
	newest stateCache
	open   atomic.Pointer[openBlock] // nil while the newest block has all outcomes
}

// shown never changes.
type shown struct {
	recent []*block      // the newest blocks, oldest first; all older blocks are on disk
	grown  chan struct{} // is closed when the next block comes
}

func newStore(d *disk) *store {
	s, head := &store{disk: d, unwritten: make(chan *block, maxUnwritten)}, d.head()
	s.shown.Store(&shown{[]*block{head}, make(chan struct{})})
	s.newest.advance(head)
	return s
}

// add takes the next block. Only the follower calls it.
func (s *store) add(ctx context.Context, b *block) error {
	s.newest.advance(b)
	s.change.Lock()
	before := s.shown.Load()
	s.shown.Store(&shown{append(before.recent, b), make(chan struct{})})
	s.change.Unlock()
	close(before.grown)
	s.endOpen()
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
	s.change.Lock()
	defer s.change.Unlock()
	if now := s.shown.Load(); now.recent[0].number()+keptWritten <= b.number() {
		s.shown.Store(&shown{slices.Clone(now.recent[1:]), now.grown})
	}
	return nil
}

// inMemory must be called before the disk is read, since a block leaves memory only once it is there.
func (s *store) inMemory() []*block { return s.shown.Load().recent }

func (s *store) head() *block {
	recent := s.inMemory()
	return recent[len(recent)-1]
}

// await returns a block once the chain has it.
func (s *store) await(ctx context.Context, number uint64) (*block, error) {
	for ctx.Err() == nil {
		grown := s.shown.Load().grown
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
		if v, cached := s.newest.get(key); cached && v.since <= number {
			return v.bytes
		}
		for _, b := range slices.Backward(s.inMemory()) {
			if bytes, changed := b.body.changes[key]; changed && b.number() <= number {
				return bytes
			}
		}
		bytes := s.disk.value(key, number)
		s.newest.put(key, value{number, bytes})
		return bytes
	}
}

func (s *store) latest() record.State { return s.stateAfter(s.head().number()) }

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
