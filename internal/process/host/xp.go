package host

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

func xpInt(name string) int { n, _ := strconv.Atoi(os.Getenv(name)); return n }

var xpW, xpR = xpInt("XW"), xpInt("XR")
var xpBase int
var xpOn bool

func setNice(n int) {
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, n)
		}
	}
}

func xpLoad(load float64) {
	if xpW != 0 && xpBase == 0 && ((load > 1 && !xpOn) || (load < 0.6 && xpOn)) {
		if xpOn = !xpOn; xpOn {
			go setNice(-xpW)
		} else {
			go setNice(0)
		}
	}
}
