package parallel_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/parallel"
)

func TestEachPieceHasRunOnceWhenForReturns(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, procs := range []int{1, 4} {
		runtime.GOMAXPROCS(procs)
		for count := range 50 {
			runs := make([]int, count)
			parallel.For(count, func(i int) {
				runtime.Gosched()
				runs[i]++
			})
			require.Equal(t, slices.Repeat([]int{1}, count), runs)
		}
	}
}

func TestPiecesRunAtTheSameTime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	meeting, got := make(chan int), 0
	parallel.Do(func() { got = <-meeting }, func() { meeting <- 7 })
	require.Equal(t, 7, got)
}
