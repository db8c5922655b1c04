package run

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// stoppedClock is an environment that has only a time.
type stoppedClock struct {
	node.Env
	now time.Time
}

func (s *stoppedClock) Now() time.Time { return s.now }

func TestAClockThatIsSetBackDoesNotMakeNewSlotsOlderThanTheStart(t *testing.T) {
	start := time.Unix(1e9, 0)
	local := &stoppedClock{now: start.Add(time.Hour)}
	c := NewClock(node.Config{Env: local})
	deliver := func(after time.Duration) bool {
		local.now = start.Add(after)
		c.Delivered(wire.TimeOf(local.now.Add(-time.Millisecond)))
		return c.beforeStart(c.newest)
	}
	deliver(time.Second)
	require.False(t, deliver(2*time.Second))
}
