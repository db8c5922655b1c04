package host

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const megabyte = 1 << 20

func TestTheHeapGetsRoomAtOnceOnlyWhereCollectionsAreDear(t *testing.T) {
	var g gcGovernor
	heap := heapState{live: 20 * megabyte, scanned: megabyte}
	roomAfter := func(rate float64, lasts time.Duration) float64 {
		var percent float64
		for range lasts / gcEvery {
			percent = g.percentFor(heap, rate*megabyte, rate*megabyte, gcEvery)
		}
		return heap.live * percent / 100 / megabyte
	}
	require.InDelta(t, 8, roomAfter(0, time.Minute), 0.1)
	require.InDelta(t, 16, roomAfter(200, gcEvery), 0.1, "a burst of bytes")
	require.InDelta(t, 32, roomAfter(8, time.Minute), 0.1)
	require.Greater(t, roomAfter(0, 2*time.Second), 30.0, "a pause gives nothing back")
	require.InDelta(t, 8, roomAfter(0, 3*time.Minute), 0.1)

	for _, live := range []float64{40, 80, 160, 320} {
		heap = heapState{live: live * megabyte, scanned: 30 * megabyte}
		require.InDelta(t, 200, roomAfter(200, gcEvery), 0.1, "a rush, in which the live heap grows")
	}
	require.InDelta(t, 480, roomAfter(5000, time.Minute), 0.1)
	heap.live = 4000 * megabyte
	require.InDelta(t, 800, roomAfter(0, gcEvery), 0.1, "a large heap has a fifth")
}

func TestTheFrontKeepsAheadOfTheHeapAndWithinItsGoal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got [2]int
		f := &front{below: 4 * megabyte, length: 512 * megabyte, provide: func(from, to int) { got = [2]int{from / megabyte, to / megabyte} }}
		provided := func(held, goal, rate float64) [2]int {
			got = [2]int{}
			f.advance(heapState{held: held * megabyte, goal: goal * megabyte}, rate*megabyte)
			synctest.Wait()
			return got
		}
		require.Zero(t, provided(10, 100, 0), "an idle node")
		require.Equal(t, [2]int{6, 16}, provided(10, 100, 20))
		require.Zero(t, provided(10, 100, 20))
		require.Equal(t, [2]int{16, 76}, provided(16, 99, 1000), "a burst that may end at once")
		require.Equal(t, [2]int{76, 106}, provided(70, 99, 1000))
		require.Zero(t, provided(105, 99, 1000))
		require.Equal(t, [2]int{46, 56}, provided(50, 99, 20), "what Go has given back")
		require.Equal(t, [2]int{496, 512}, provided(500, 1000, 1000))
		require.Zero(t, provided(600, 1000, 1000), "past the huge pages")
	})
}
