package daemon

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheWatchdogEndsOnlyAStepThatIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stuck atomic.Bool
		w := &watchdog{stuck: func() { stuck.Store(true) }}
		for range 20 {
			w.watch(func() { time.Sleep(2 * lookEvery) })
		}
		time.Sleep(time.Minute)
		require.False(t, stuck.Load())
		w.watch(func() { time.Sleep((stuckLooks + 2) * lookEvery) })
		require.True(t, stuck.Load())
	})
}
