package idset_test

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve/idset"
	"harborline.example/harborline/internal/protocol/wire"
)

const start wire.Time = 1e15

// naiveLanes keeps every mark, and looks at them all.
type naiveLanes []naiveMark

type naiveMark struct {
	lane   idset.Lane
	number uint32
	second uint64
	far    bool
}

func (n *naiveLanes) advance(lane idset.Lane, number uint32, now, expiry wire.Time) bool {
	near := idset.SecondOf(now.Add(wire.ShortLife))
	next := naiveMark{lane, number, max(near, idset.SecondOf(expiry)), idset.SecondOf(expiry) > near}
	for _, m := range *n {
		switch {
		case m.lane != lane || m.second < idset.SecondOf(now):
		case m.number > number:
			return false
		case m.far && next.far:
			next.second = max(next.second, m.second)
		}
	}
	*n = append(*n, next)
	return true
}

func TestASetItsForkAndItsRestoredCopyAgreeWithANaiveOne(t *testing.T) {
	for seed := range uint64(20) {
		rng, now := rand.New(rand.NewPCG(seed, 0)), start
		set, fork, restored, naive := idset.New(), idset.New(), idset.New(), naiveLanes{}
		lanes, stored, answers := uint64(2)<<(seed%10), []idset.Chunk(nil), map[bool]int{}
		for slot := range 300 {
			now = now.Add(time.Duration(rng.IntN(2000)*rng.IntN(3)*rng.IntN(10)) * time.Millisecond)
			var calls []func(*idset.Set)
			for range rng.IntN(30) {
				lane, number := idset.LaneOf(sig.PublicKey{}, rng.Uint64N(lanes)), uint32(slot/8+rng.IntN(30))
				id, expiry := idOf(rng.Uint64()), now.Add(time.Duration(rng.IntN(200))*time.Second)
				want := naive.advance(lane, number, now, expiry)
				answers[want]++
				calls = append(calls, func(s *idset.Set) {
					got := []bool{s.Has(id, expiry), s.Add(id, expiry), s.Add(id, expiry), s.Advance(lane, number, now, expiry)}
					require.Equal(t, []bool{false, true, false, want}, got, "seed %d, slot %d", seed, slot)
				})
			}
			step := func(s *idset.Set) []idset.Chunk {
				s.Forget(now)
				for _, call := range calls {
					call(s)
				}
				return s.Flush(nil)
			}
			step(fork)
			step(restored)
			stored = slices.DeleteFunc(append(stored, step(set)...), func(c idset.Chunk) bool { return c.Second < idset.SecondOf(now) })
			for _, s := range []*idset.Set{fork, restored} {
				require.Equal(t, []any{set.Root(), set.Len(), set.LenPast(now)}, []any{s.Root(), s.Len(), s.LenPast(now)})
			}
			var err error
			switch rng.IntN(30) {
			case 0:
				fork, err = set.Fork()
			case 1:
				restored, err = idset.Restore(set.Chunks())
			case 2:
				slices.SortStableFunc(stored, func(a, b idset.Chunk) int { return cmp.Compare(b.Second, a.Second) })
				restored, err = idset.Restore(stored)
			}
			require.NoError(t, err)
		}
		require.Len(t, answers, 2)
	}
}

func idOf(n uint64) (id wire.ID) {
	binary.BigEndian.PutUint64(id[:], n)
	return id
}

func TestTheRootTellsMarksFromIDs(t *testing.T) {
	roots := map[sig.Hash]bool{}
	for _, kinds := range [][]idset.Kind{nil, {idset.IDs}, {idset.Marks}, {idset.IDs, idset.Marks}} {
		var chunks []idset.Chunk
		for _, kind := range kinds {
			chunks = append(chunks, idset.Chunk{Second: 1, Kind: kind, Records: make([]byte, idset.RecordBytes)})
		}
		set, err := idset.Restore(chunks)
		require.NoError(t, err)
		roots[set.Root()] = true
	}
	require.Len(t, roots, 4)
}

func heapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestNoTrafficTakesMoreThanTheStatedMemory(t *testing.T) {
	for name, perSecond := range map[string][]int{"steady": {3100}, "on and off": {6200, 1}, "uneven": {6200, 4700}} {
		before, set, count := heapBytes(), idset.New(), uint64(0)
		for second := range 150 {
			now := start.Add(time.Duration(second) * time.Second)
			set.Forget(now)
			for range perSecond[second%len(perSecond)] {
				count++
				set.Add(idOf(count), now.Add(wire.ShortLife))
				set.Advance(idset.LaneOf(sig.PublicKey{}, count), 1, now, now)
			}
			set.Flush(nil)
		}
		each := (heapBytes() - before) / set.Len()
		t.Logf("%s: %d bytes an entry", name, each)
		require.LessOrEqual(t, each, idset.MemoryPerEntry, name)
	}
}

func FuzzChunks(f *testing.F) {
	f.Add(codec.Encode(&idset.Chunk{Second: idset.SecondOf(start), Kind: idset.Marks, Records: make([]byte, 32)}))
	f.Add(codec.Encode(&idset.Chunk{Second: 1 << 50, Kind: idset.Marks, Records: make([]byte, 32)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var chunks []idset.Chunk
		for len(data) > 0 {
			var chunk idset.Chunk
			rest, err := codec.DecodePrefix(data, &chunk)
			if err != nil {
				return
			}
			chunks, data = append(chunks, chunk), rest
		}
		if set, err := idset.Restore(chunks); err == nil {
			again, err := idset.Restore(set.Chunks())
			require.NoError(t, err)
			require.Equal(t, set.Root(), again.Root())
		}
	})
}

// BenchmarkEntry remembers 100,000 entries a second, from a million signers.
func BenchmarkEntry(b *testing.B) {
	for name, marked := range map[string]bool{"id": false, "id and mark": true} {
		b.Run(name, func(b *testing.B) {
			set, ids, lanes := idset.New(), []*wire.ID(nil), []idset.Lane(nil)
			for range idset.MaxPrefetch {
				ids = append(ids, new(wire.ID))
			}
			for i := 0; i < b.N; i += len(ids) {
				now := start + wire.Time(i/1600*16_000)
				if i%1600 == 0 {
					set.Flush(nil)
					set.Root()
					set.Forget(now)
				}
				lanes = lanes[:0]
				for _, id := range ids {
					*id = idOf(rand.Uint64())
					if marked {
						lanes = append(lanes, idset.LaneOf(sig.PublicKey{}, rand.Uint64N(1e6)))
					}
				}
				set.PrefetchIDs(ids, now+60e6)
				set.PrefetchLanes(lanes)
				for _, id := range ids {
					set.Add(*id, now+60e6)
				}
				for _, lane := range lanes {
					set.Advance(lane, uint32(i), now, now+60e6)
				}
			}
		})
	}
}
