package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheBacklogTakesABurstAndThenKeepsItsWaitShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockTime, capacity = 250 * time.Millisecond, 1000 // a block's
		b := newBacklog(blockTime)
		offer := func(blocks, each int) (refused int) {
			for range blocks {
				for range each {
					if b.hasRoomFor(0) {
						b.add(0, 1)
					} else {
						refused++
					}
				}
				require.True(t, b.hasRoomFor(1), "a flood has shut another caller out")
				time.Sleep(blockTime)
				served := min(b.total, capacity)
				b.add(0, -served)
				b.serve(served)
			}
			return refused
		}
		require.Zero(t, offer(40, capacity))
		require.Zero(t, offer(1, 7*capacity)+offer(8, 0))
		offer(40, 3*capacity)
		require.InDelta(t, 2*20*capacity, offer(20, 3*capacity), capacity)
		require.LessOrEqual(t, b.total, 3*capacity)
		offer(24, 0)
		require.Zero(t, offer(1, 7*capacity))
	})
}
