package cputime

import (
	"os"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// groupStat is the file with the figures of the process's control group, under version 2 of those.
var groupStat = sync.OnceValue(func() string {
	return "/sys/fs/cgroup" + valueOf(textOf("/proc/self/cgroup"), "0::") + "/cpu.stat"
})

// textOf is empty for a file that cannot be read.
func textOf(path string) string {
	data, _ := os.ReadFile(path)
	return string(data)
}

func valueOf(text, key string) string {
	for line := range strings.Lines(text) {
		if value, found := strings.CutPrefix(line, key); found {
			return strings.TrimSpace(value)
		}
	}
	return ""
}

func readUsage() usage {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // without any, nothing is counted
	return parseUsage(textOf("/proc/stat"), textOf(groupStat()), &allowed)
}

// parseUsage reads lines such as "cpu7 user nice system idle iowait irq softirq steal guest", as in proc_stat(5).
func parseUsage(stat, group string, allowed *unix.CPUSet) (u usage) {
	const idle, iowait, steal, fields = 4, 5, 8, 9
	for line := range strings.Lines(stat) {
		line, ofProcessor := strings.CutPrefix(line, "cpu")
		if !ofProcessor {
			break
		}
		var numbers [fields]uint64
		var err error
		for i := 0; i < fields && err == nil; i++ {
			var field string
			field, line, _ = strings.Cut(line, " ")
			numbers[i], err = strconv.ParseUint(field, 10, 64) // fails for the line of all processors together
		}
		for i := 1; i < fields && err == nil && allowed.IsSet(int(numbers[0])); i++ {
			if i == idle || i == iowait || i == steal {
				u.idle += numbers[i]
			} else {
				u.busy += numbers[i]
			}
			if i == steal {
				u.stolen += numbers[i]
			}
		}
	}
	u.throttled, _ = strconv.ParseUint(valueOf(group, "nr_throttled "), 10, 64) // a group without a quota has none
	return u
}
