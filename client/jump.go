package client

import (
	"sync/atomic"
	"time"
)

// A submission leaves only while this machine's clock agrees with the log. If the clock is set ahead afterwards, its outcome must still
// verify. So answers are judged by the clock as it ran then. Only a clock that counts sleep tells a jump from a sleep, after which old
// keys must not be believed.

// jumpIgnoredFor counts from the last submission, and outlasts the default Timeout.
const jumpIgnoredFor = 2 * time.Minute

// clocks is a reading of this machine's.
type clocks struct {
	wall      time.Time // without a monotonic reading
	awake     time.Time
	sinceBoot time.Duration // zero if the system has no such clock
}

func readClocks() clocks {
	now := time.Now()
	return clocks{now.Round(0), now, sinceBoot()}
}

// jumps notices when the clock is set ahead.
type jumps struct {
	read func() clocks
	sent atomic.Pointer[clocks]
}

// noteSent takes a reading that has agreed with the log.
func (j *jumps) noteSent(at clocks) { j.sent.Store(&at) }

// since returns how far the clock has been set ahead since the last submission, if that was lately.
func (j *jumps) since(now clocks) time.Duration {
	sent := j.sent.Load()
	if sent == nil || sent.sinceBoot == 0 || now.sinceBoot == 0 {
		return 0
	}
	passed := max(now.awake.Sub(sent.awake), now.sinceBoot-sent.sinceBoot)
	if passed > jumpIgnoredFor {
		return 0
	}
	return max(now.wall.Sub(sent.wall)-passed, 0)
}

// steadyNow is the time by which answers are judged.
func (j *jumps) steadyNow() time.Time {
	now := j.read()
	return now.wall.Add(-j.since(now))
}
