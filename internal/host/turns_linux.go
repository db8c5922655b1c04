package host

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// PreferShortTurns asks the system to run this process soon after it wakes, for a short time. Its share of the
// processors stays the same. Linux heeds this from 6.12 on, without privileges, and new threads inherit it.
func PreferShortTurns(turn time.Duration) {
	if turn == 0 {
		return
	}
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Runtime = uint64(turn.Nanoseconds())
			_ = unix.SchedSetAttr(id, attr, 0) // only speed depends on it
		}
	}
}
