package server

import (
	"sort"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
)

// store holds a chain's blocks, and the state after each, in memory.
type store struct {
	mu     sync.RWMutex
	blocks []*block
	byHash map[common.Hash]*block
	txs    map[common.Hash]*minedTx
	values map[string][]value // oldest first
}

// value is a key's from a block on.
type value struct {
	block uint64
	bytes []byte
}

func newStore(first *block, genesis *machine.Genesis) *store {
	s := &store{byHash: map[common.Hash]*block{}, txs: map[common.Hash]*minedTx{}, values: map[string][]value{}}
	genesis.FirstState(func(key string, bytes []byte) { s.values[key] = []value{{0, bytes}} })
	s.add(first)
	return s
}

// add takes the next block. Only the follower calls it.
func (s *store) add(b *block) {
	before, changes := s.stateAfter(b.number()), map[string][]byte{}
	get := func(key string) []byte {
		if bytes, changed := changes[key]; changed {
			return bytes
		}
		return before(key)
	}
	for _, r := range b.records {
		r.Apply(get, func(key string, bytes []byte) { changes[key] = bytes })
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, bytes := range changes {
		s.values[key] = append(s.values[key], value{b.number(), bytes})
	}
	for _, m := range b.txs {
		s.txs[m.tx.Hash()] = m
	}
	s.blocks, s.byHash[b.hash] = append(s.blocks, b), b
}

func (s *store) head() *block {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.blocks[len(s.blocks)-1]
}

// numbered, hashed and transaction return nil for what the chain lacks.
func (s *store) numbered(number uint64) *block {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if number >= uint64(len(s.blocks)) {
		return nil
	}
	return s.blocks[number]
}

func (s *store) hashed(hash common.Hash) *block {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.byHash[hash]
}

func (s *store) transaction(hash common.Hash) *minedTx {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.txs[hash]
}

func (s *store) stateAfter(block uint64) record.State {
	return func(key string) []byte {
		s.mu.RLock()
		values := s.values[key]
		s.mu.RUnlock()
		if later := sort.Search(len(values), func(i int) bool { return values[i].block > block }); later > 0 {
			return values[later-1].bytes
		}
		return nil
	}
}

func (s *store) latest() record.State { return s.stateAfter(s.head().number()) }
