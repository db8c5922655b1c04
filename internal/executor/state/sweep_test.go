package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (a *arena) pageRoom() (room int) {
	for _, page := range a.pages {
		room += cap(page)
	}
	for _, r := range a.large {
		room += cap(r)
	}
	return room
}

// Each round replaces all values by ones of a size that no earlier round had. One in fifty stays, and so pins its page.
func TestMemoryFollowsTheStateWhenValuesChangeSize(t *testing.T) {
	const live = 16 << 20
	table, before, value := NewTable(), MappedBytes(), make([]byte, 1<<20)
	var last [][]byte
	for size := 100; size < len(value); size += size / 4 {
		for i, key := range last {
			if i%50 != 49 {
				table.Set(key, nil)
			}
		}
		last = nil
		for i := range live / size {
			last = append(last, fmt.Append(nil, size, "/", i))
			table.Set(last[i], value[:size])
		}
		require.Less(t, table.records.pageRoom(), 2*table.Bytes()+leastWaste, "with values of %d bytes", size)
	}
	require.Eventually(t, func() bool {
		runtime.GC()
		return MappedBytes()-before < 2*int64(table.Bytes())
	}, time.Minute, 10*time.Millisecond, "the dropped pages are unmapped")
	runtime.KeepAlive(table)
}

func TestAWalkMeetsTheKeysThatASweepMoves(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	for name, first := range map[string]int{"from the start": 0, "as page numbers wrap around": ringPages - 100} {
		t.Run(name, func(t *testing.T) {
			table, model, random := NewTable(), map[string][]byte{}, rand.New(rand.NewPCG(1, 2))
			a := &table.records
			a.first, a.swept, a.end = first, first, first
			a.pages, a.owners = make([][]byte, first), make([]*pageOwner, first)

			var cursor Cursor
			copied, walks := map[string][]byte{}, 0 // as a checkpoint has it: the walk, and all changes since it began
			for step := range 200_000 {
				key, size := fmt.Sprint(random.IntN(30_000)), 1+(step/20_000*437+random.IntN(50))%1000
				switch random.IntN(2000) / 2 {
				case 0:
					size += largeBytes
				case 1, 2, 3:
					size = 0
				}
				value := bytes.Repeat([]byte{byte(step)}, size)
				table.Set([]byte(key), value)
				if model[key], copied[key] = value, value; size == 0 {
					delete(model, key)
					delete(copied, key)
				}
				if step%200 != 0 {
					continue
				}
				part, done := table.Walk(&cursor, 200_000)
				for key, value := range part.All() {
					copied[string(key)] = value
				}
				if done {
					require.Len(t, copied, len(model))
					for key, value := range model {
						if !bytes.Equal(value, copied[key]) || !bytes.Equal(value, table.Get([]byte(key))) {
							t.Fatalf("key %s has a wrong value at step %d", key, step)
						}
					}
					cursor, copied, walks = Cursor{}, map[string][]byte{}, walks+1
				}
			}
			require.Greater(t, walks, 10)
			require.Greater(t, a.first, first+150, "several sweeps have run")
		})
	}
}

// Checkpoints walk at half the pace of the changes, and their files can go only when a walk has ended.
func TestSweepsDoNotKeepAWalkFromItsEnd(t *testing.T) {
	const keys = 20_000
	table, value := NewTable(), make([]byte, 2000)
	var cursor Cursor
	for step, walked := 0, 0; ; step++ {
		size := 1000 + step/keys%2*600
		if table.Set(fmt.Append(nil, step%keys), value[:size]); step < keys || step%100 != 0 {
			continue
		}
		part, done := table.Walk(&cursor, 100*size/2)
		walked += len(part)
		if require.Less(t, walked, 3*keys*1600); done {
			break
		}
	}
	require.Positive(t, table.records.first)
}
