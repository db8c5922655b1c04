package resolve_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// warm runs slots in which reports take as long as they do across regions.
func warm(tb testing.TB, slots, calls, legs int) *load {
	l := newLoad(tb, wire.DefaultParams(), 10)
	for range slots {
		out, err := l.Step(l.state, l.input("pay", calls, legs, 0))
		l.take(tb, out, err)
	}
	return l
}

func TestAForkCopiesNoIDs(t *testing.T) {
	allocations := func(calls int) float64 {
		l := warm(t, 20, calls, 0)
		return testing.AllocsPerRun(3, func() {
			fork, err := l.Fork()
			require.NoError(t, err)
			require.Equal(t, l.Digest(), fork.Digest())
			require.Equal(t, 20*calls, fork.Stats().IDs)
		})
	}
	require.LessOrEqual(t, allocations(2000), allocations(1)+8) // a collection may empty a pool meanwhile
}

// BenchmarkFork gives what a slot costs to run, what its unresolved work costs to save, and what an undo costs.
func BenchmarkFork(b *testing.B) {
	for _, c := range []struct{ calls, legs int }{{5, 1}, {120, 15}, {1200, 160}} {
		l := warm(b, 1000, c.calls, c.legs)
		name := fmt.Sprintf("%d calls/", c.calls)
		b.Run(name+"snapshot", func(b *testing.B) {
			for b.Loop() {
				l.Snapshot()
			}
		})
		b.Run(name+"fork", func(b *testing.B) {
			for b.Loop() {
				_, _ = l.Fork()
			}
		})
		b.Run(name+"step", func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				in := l.input("pay", c.calls, c.legs, 0)
				forgetDecoded(in)
				b.StartTimer()
				out, err := l.Step(l.state, in)
				b.StopTimer()
				l.take(b, out, err)
				b.StartTimer()
			}
		})
	}
}

func forgetDecoded(in resolve.Input) {
	for i := range in.Batches[0].Entries {
		in.Batches[0].Entries[i].Call = nil
	}
}
