package host

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// PreferTurns asks the system to run this process for so long at a time, or for its default if that is zero. A process
// that wakes goes ahead of those with longer turns, and its share of the processors stays the same. Linux heeds this from
// 6.12 on, without privileges, and new threads inherit it.
func PreferTurns(turn time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Runtime = uint64(turn.Nanoseconds())
			_ = unix.SchedSetAttr(id, attr, 0) // only speed depends on it
		}
	}
}
