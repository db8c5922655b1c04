package parallel

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAThreadKeepsItsPiecesTogetherAndEndsWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // which fails if a goroutine is left
		var thread Thread
		for range 2 {
			threads := map[int]int{}
			for range 100 {
				thread.Run(func() { threads[syscall.Gettid()]++ })
				require.NotContains(t, threads, syscall.Gettid())
			}
			require.Len(t, threads, 1)
			time.Sleep(2 * threadLasts)
		}
	})
}
