package resolve

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// Few hashes, at the end of any table, make searches long and wrap them round.
func TestAnIndexFindsWhatAMapDoes(t *testing.T) {
	rng, x, want := rand.New(rand.NewPCG(1, 1)), newIndex[int](), map[int]*int{}
	hashOf := func(key int) uint64 { return uint64(key%23) - 12 }
	for range 5000 {
		key := rng.IntN(100)
		found, at := x.next(hashOf(key), hashOf(key))
		for found != nil && *found != key {
			found, at = x.next(hashOf(key), at)
		}
		if require.True(t, found == want[key]); found == nil {
			want[key] = &key
			x.add(hashOf(key), &key)
		} else {
			delete(want, key)
			x.remove(hashOf(key), found)
		}
		require.Equal(t, len(want), x.count)
	}
	require.ElementsMatch(t, slices.Collect(maps.Values(want)), slices.Collect(x.all()))
}

func TestACalendarListsBySlotAndPosition(t *testing.T) {
	rng, items := rand.New(rand.NewPCG(1, 1)), make([]item, 40)
	var c calendar
	for range 5000 {
		i := rng.IntN(len(items))
		if it := &items[i]; it.due == 0 {
			it.position, it.due = uint64(i), wire.Slot(1+rng.IntN(12))
			it.timerAt = c.add(it.due, it)
		} else {
			c.remove(it.due, it.timerAt)
			it.due = 0
		}
		var want []*item
		last := wire.Slot(rng.IntN(14))
		for i := range items {
			if due := items[i].due; due != 0 && due <= last {
				want = append(want, &items[i])
			}
		}
		slices.SortStableFunc(want, func(a, b *item) int { return cmp.Compare(a.due, b.due) })
		require.True(t, slices.Equal(want, c.upTo(last)))
		if require.Equal(t, len(want), c.countUpTo(last)); len(want) > 0 {
			require.Equal(t, want[0].due, c.first())
		}
	}
}

func TestTurnsGoByPhaseAndPosition(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var ready turns
	var want []*item
	for range 2000 {
		for range rng.IntN(5) {
			it := &item{position: rng.Uint64(), phase: phase(rng.IntN(int(phaseDeciding) + 1))}
			ready.add(it)
			want = append(want, it)
		}
		slices.SortFunc(want, func(a, b *item) int { return cmp.Or(cmp.Compare(a.phase, b.phase), byPosition(a, b)) })
		for range min(rng.IntN(5), len(want)) {
			require.Len(t, ready.all(), len(want))
			require.Same(t, want[0], ready.pop())
			want = want[1:]
		}
	}
}
