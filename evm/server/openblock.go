package server

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"harborline.example/harborline/evm/record"
)

// openBlock has the outcomes after the newest block. They are final, so nonces, admission and lookups go by them, whichever server
// has sent them. Only receipts need the block's hash, and wait for it.
type openBlock struct {
	mu    sync.RWMutex
	block *block
	state *overlay

	watching sync.Mutex
	watchers map[*watcher]bool // nil once the store shows the block
}

// openNext begins the next block. Only the follower calls it.
func (s *store) openNext(b *block) *openBlock {
	o := &openBlock{block: b, state: overlayOn(s.latest()), watchers: map[*watcher]bool{}}
	s.open.Store(o)
	return o
}

// add takes the transactions and credits of one slot.
func (o *openBlock) add(mined []*minedTx) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, m := range mined {
		if o.state.apply(m.record); m.tx == nil {
			o.block.body.credits = append(o.block.body.credits, credit{o.block.count, *m.record})
		} else {
			o.block.addTx(m)
		}
	}
}

// endOpen follows once the store shows the block, so that a lookup finds its transactions in one place or the other.
func (s *store) endOpen() {
	o := s.open.Swap(nil)
	if o == nil {
		return
	}
	o.watching.Lock()
	watchers := o.watchers
	o.watchers = nil
	o.watching.Unlock()
	go func() { // since there may be thousands
		for w := range watchers {
			(*w)(nil)
		}
	}()
}

// newestState is that after all outcomes that the server has.
func (s *store) newestState() record.State {
	o := s.open.Load()
	if o == nil {
		return s.latest()
	}
	return func(key string) []byte {
		o.mu.RLock()
		bytes, changed := o.state.changes[key]
		o.mu.RUnlock()
		if changed {
			return bytes
		}
		return o.state.below(key)
	}
}

// transaction returns nil unless there is an open block, which has it.
func (o *openBlock) transaction(hash common.Hash) *minedTx {
	if o == nil {
		return nil
	}
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.block.body.byHash[hash]
}

// watch has the watcher told once the store shows the block, which may be at once.
func (o *openBlock) watch(w *watcher) {
	o.watching.Lock()
	open := o.watchers != nil
	if open {
		o.watchers[w] = true
	}
	o.watching.Unlock()
	if !open {
		(*w)(nil)
	}
}

func (o *openBlock) unwatch(w *watcher) {
	o.watching.Lock()
	defer o.watching.Unlock()
	delete(o.watchers, w)
}
