package state

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAViewStaysTheSameWhileSlotsAreApplied(t *testing.T) {
	const keys, slots = 2 * coldChanges, 60
	s := New(NewTable(), 0)
	var applied atomic.Uint64
	apply := func(slot uint64) {
		var changes Changes
		for key := range uint64(keys) {
			if key%2 == 0 || slot%2 == 1 {
				changes = changes.Add(numbered(key), numbered(slot))
			}
		}
		check(s.Apply(slot, changes))
		applied.Store(slot)
	}
	apply(1)
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for slot := uint64(0); slot < slots; {
				slot = applied.Load()
				view, _ := s.At(slot)
				even, odd := must(view.Read(numbered(0))), must(view.Read(numbered(keys-1)))
				assert.Equal(t, numbered(slot), even)
				assert.Equal(t, numbered(slot-1+slot%2), odd)
			}
		})
	}
	for slot := uint64(2); slot <= slots; slot++ {
		apply(slot)
	}
	readers.Wait()
}

func TestASlotThatDeletesMuchKeepsNoCopyOfIt(t *testing.T) {
	const keys = 3 * maxUndoBytes / MaxValueBytes
	s, value := New(NewTable(), 0), bytes.Repeat([]byte{1}, MaxValueBytes)
	var deletes Changes
	for key := range uint64(keys) {
		check(s.Apply(key+1, Changes{}.Add(numbered(key), value)))
		deletes = deletes.Add(numbered(key), nil)
	}
	check(s.Apply(keys+1, deletes))
	assert.Less(t, cap(s.scratch), maxUndoBytes*3/2)
	_, kept := s.At(keys)
	assert.False(t, kept)

	check(s.Apply(keys+2, Changes{}.Add(numbered(keys-1), value)))
	view, kept := s.At(keys + 1)
	assert.True(t, kept)
	for key := range uint64(keys) {
		assert.Nil(t, must(view.Read(numbered(key))))
	}
}

// BenchmarkOldView reads a busy chain's state of 64 slots ago.
func BenchmarkOldView(b *testing.B) {
	const keys, perSlot, slots = 1 << 20, 5000, 64
	s := New(NewTable(), 0)
	for slot := range uint64(slots) {
		var changes Changes
		for range perSlot {
			changes = changes.Add(numbered(rand.Uint64N(keys)), numbered(slot))
		}
		check(s.Apply(slot+1, changes))
	}
	view, _ := s.At(0)
	for b.Loop() {
		must(view.Read(numbered(rand.Uint64N(keys))))
	}
}
