package sim

import (
	"math/rand/v2"

	"github.com/google/btree"

	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/base/loan"
)

type pair struct{ key, value string }

// store is a kv.Store that remembers each state that a crash could take it back to.
type store struct {
	versions []*btree.BTreeG[pair] // from the last flush on; the last is current
}

func newStore() *store {
	return &store{[]*btree.BTreeG[pair]{btree.NewG(8, func(a, b pair) bool { return a.key < b.key })}}
}

func (s *store) current() *btree.BTreeG[pair] { return s.versions[len(s.versions)-1] }

func (s *store) afterCrash(r *rand.Rand) *store {
	return &store{[]*btree.BTreeG[pair]{s.versions[r.IntN(len(s.versions))]}}
}

func (s *store) Get(key []byte) ([]byte, error) {
	if found, ok := s.current().Get(pair{key: string(key)}); ok {
		return []byte(found.value), nil
	}
	return nil, nil
}

func (s *store) Scan(low, high []byte, visit func(key, value []byte) bool) error {
	s.current().AscendGreaterOrEqual(pair{key: string(low)}, func(p pair) bool {
		key, value := []byte(p.key), []byte(p.value)
		defer loan.End(key)
		defer loan.End(value)
		return (high == nil || p.key < string(high)) && visit(key, value)
	})
	return nil
}

func (s *store) Flush() error {
	s.versions = s.versions[len(s.versions)-1:]
	return nil
}

func (s *store) Full() bool         { return false }
func (s *store) Close() error       { return s.Flush() }
func (s *store) NewBatch() kv.Batch { return &batch{store: s} }

type batch struct {
	store  *store
	writes []func(*btree.BTreeG[pair])
}

func (b *batch) Set(key, value []byte) {
	p := pair{string(key), string(value)}
	b.writes = append(b.writes, func(t *btree.BTreeG[pair]) { t.ReplaceOrInsert(p) })
}

func (b *batch) Delete(key []byte) {
	p := pair{key: string(key)}
	b.writes = append(b.writes, func(t *btree.BTreeG[pair]) { t.Delete(p) })
}

func (b *batch) DeleteRange(low, high []byte) {
	from, to := pair{key: string(low)}, pair{key: string(high)}
	b.writes = append(b.writes, func(t *btree.BTreeG[pair]) {
		t.Clone().AscendRange(from, to, func(p pair) bool {
			t.Delete(p)
			return true
		})
	})
}

func (b *batch) Commit() error {
	next := b.store.current().Clone()
	for _, write := range b.writes {
		write(next)
	}
	b.store.versions = append(b.store.versions, next)
	return nil
}
