package cputime

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"harborline.example/harborline/internal/base/system"
)

// figures is a file that the kernel writes anew for each read from its start.
//
// It stays open, and is read by a raw call, for the reason given in package socket: every executor reads these several times a
// second, just before a report.
type figures struct {
	path   string
	absent bool
	fd     int
	buffer []byte // nil until the file is open
}

// The files are guarded by the machine's lock.
var (
	machineStat = figures{path: "/proc/stat"}
	groupStats  = sync.OnceValue(func() []figures { return groupStatsIn("/") })
)

// groupStatsIn includes the groups above the process's own, since each counts only the pauses for its own quota.
func groupStatsIn(root string) (stats []figures) {
	groups, _ := system.ControlGroups(os.DirFS(root))
	for _, group := range groups {
		stats = append(stats, figures{path: filepath.Join(root, group, "cpu.stat")})
	}
	return stats
}

// text is empty if the file cannot be read.
func (f *figures) text() string {
	if f.buffer == nil && !f.absent {
		var err error
		if f.fd, err = unix.Open(f.path, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			f.buffer = make([]byte, 1<<10)
		}
		f.absent = errors.Is(err, unix.ENOENT)
	}
	for f.buffer != nil {
		n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(f.fd), uintptr(unsafe.Pointer(&f.buffer[0])), uintptr(len(f.buffer)), 0, 0, 0)
		if errno != 0 {
			break
		} else if int(n) < len(f.buffer) {
			return string(f.buffer[:n])
		}
		f.buffer = make([]byte, 2*len(f.buffer))
	}
	return ""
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
	u := parseUsage(machineStat.text(), &allowed)
	u.throttled = pausesOf(groupStats())
	return u
}

func pausesOf(groups []figures) (sum uint64) {
	for i := range groups {
		pauses, _ := strconv.ParseUint(valueOf(groups[i].text(), "nr_throttled "), 10, 64) // a group without a quota has none
		sum += pauses
	}
	return sum
}

// parseUsage reads lines such as "cpu7 user nice system idle iowait irq softirq steal guest", as in proc_stat(5).
func parseUsage(stat string, allowed *unix.CPUSet) (u usage) {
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
	return u
}
