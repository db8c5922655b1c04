package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/base/sig"
)

type twin map[string][]byte

// root computes the tree's root from its definition.
func (m twin) root() sig.Hash {
	var leaves []leaf
	for key, value := range m {
		leaves = append(leaves, leafOf([]byte(key), value))
	}
	slices.SortFunc(leaves, byPath)
	return naiveRoot(leaves, 0)
}

func naiveRoot(leaves []leaf, depth int) sig.Hash {
	if len(leaves) == 0 {
		return sig.Hash{}
	}
	var data []byte
	var children [fanOut][]leaf
	for _, l := range leaves {
		data, children[l.digit(depth)] = append(data, l[:]...), append(children[l.digit(depth)], l)
	}
	if len(leaves) > bucketLeaves {
		data = nil
		for _, child := range children {
			hash := naiveRoot(child, depth+1)
			data = append(data, hash[:]...)
		}
	}
	return sha256.Sum256(data)
}

func TestAgreesWithNaiveTwin(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		keys := rapid.SampledFrom([]int{2, 12, 50, 1500}).Draw(t, "keys")
		anyKey := func() []byte { return []byte(strconv.Itoa(random.IntN(keys))) }
		s, tree, past := New(NewTable(), 0), new(Tree), []twin{{}}
		var slots []Changes
		var cursor Cursor
		walked, walkedAll := NewTable(), false // fed by a walk that begins in slot 3, and by later changes
		for slot := 1; slot <= 10 || !walkedAll; slot++ {
			now := maps.Clone(past[slot-1])
			var written [][]byte
			for range random.IntN(min(keys, 300) + 1) {
				key, size := anyKey(), []int{0, 0, 1, 8, 9, 60, 300}[random.IntN(7)]
				if random.IntN(2000) == 0 {
					size = pageBytes + 1
				}
				value := bytes.Repeat([]byte{byte(random.Uint32())}, size)
				written = append(written, key)
				if now[string(key)] = value; size == 0 {
					delete(now, string(key))
				}
			}
			var changes Changes
			for _, key := range written {
				changes = changes.Add(key, now[string(key)])
			}
			check(s.Apply(uint64(slot), changes))
			for _, key := range written {
				require.Equal(t, now[string(key)], must(s.Read(key)))
			}
			past, slots = append(past, now), append(slots, changes)
			check(tree.Apply(changes))
			root := tree.Root()
			require.Equal(t, now.root(), root)
			if walked.Apply(changes); slot < 3 {
				walked = NewTable()
			} else if !walkedAll {
				var part Changes
				part, walkedAll = s.table.Walk(&cursor, 20*keys)
				walked.Apply(part)
			}
			for range 10 {
				key, then := anyKey(), random.IntN(slot+1)
				view, ok := s.At(uint64(then))
				require.True(t, ok)
				require.Equal(t, past[then][string(key)], must(view.Read(key)))
			}
		}
		merged := NewTable()
		for key, value := range Merge(slots) {
			merged.Set(key, value)
		}
		for _, table := range []*Table{s.table, walked, merged} {
			require.Equal(t, tree.Root(), Build(table).Root())
			require.Len(t, past[len(past)-1], table.Len())
		}
	})
}

func TestSpaceIsReusedAndOldViewsAreRefused(t *testing.T) {
	s, tree := New(NewTable(), 0), new(Tree)
	const last = 5 * ViewSlots
	for slot := uint64(1); slot <= last; slot++ {
		changes := Changes{}.Add(numbered(slot), make([]byte, 100)).Add(numbered(slot-10), nil)
		check(s.Apply(slot, changes))
		check(tree.Apply(changes))
	}
	require.Len(t, s.table.records.pages, 1)
	require.Len(t, tree.nodes.pages, 1)
	_, ok := s.At(last - ViewSlots - 1)
	require.False(t, ok)
	view, ok := s.At(last - ViewSlots)
	require.True(t, ok)
	require.NotNil(t, must(view.Read(numbered(last-ViewSlots))))
	require.Nil(t, must(view.Read(numbered(last-ViewSlots+1))))
}

func TestLargeStateGrowsAndShrinks(t *testing.T) {
	const keys = 60_000
	s, tree := New(NewTable(), 0), new(Tree)
	for slot, value := range [][]byte{[]byte("value"), nil} {
		var changes Changes
		for i := range uint64(keys) {
			changes = changes.Add(numbered(i+uint64(slot)), value)
		}
		check(s.Apply(uint64(slot+1), changes))
		check(tree.Apply(changes))
		runtime.GC()
		require.Equal(t, Build(s.table).Root(), tree.Root())
	}
	require.Equal(t, twin{string(numbered(0)): []byte("value")}.root(), tree.Root())
}

func FuzzChanges(f *testing.F) {
	f.Add([]byte(Changes{}.Add([]byte("key"), []byte("value")).Add([]byte("key"), nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		table, tree := NewTable(), new(Tree)
		table.Apply(data)
		for key, value := range Changes(data).All() {
			check(tree.Apply(Changes{}.Add(key, value)))
		}
		require.Equal(t, Build(table).Root(), tree.Root())
	})
}

func numbered(i uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 26, 34), i) }

const million = 1_000_000

func millionKeys() *Table {
	table := NewTable()
	for i := range uint64(million) {
		table.Set(numbered(i), []byte("8 bytes."))
	}
	return table
}

func BenchmarkLoadMillionKeys(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		Build(millionKeys())
	}
}

func BenchmarkSlotOf100Writes(b *testing.B) {
	table := millionKeys()
	s, tree, slot := New(table, 0), Build(table), uint64(0)
	for b.Loop() {
		slot++
		var changes Changes
		for range 100 {
			changes = changes.Add(numbered(rand.Uint64N(million)), numbered(slot)[26:])
		}
		check(s.Apply(slot, changes))
		check(tree.Apply(changes))
	}
}
