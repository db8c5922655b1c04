package host

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"
)

// throttledFrom is the least memory.high of the process's cgroup and of those above it, as systemd's MemoryHigh sets. Past that the
// kernel stalls a process, and does not kill it. root is the whole file system.
func throttledFrom(root fs.FS) (uint64, error) {
	groups, err := fs.ReadFile(root, "proc/self/cgroup")
	least := uint64(math.MaxUint64)
	for line := range strings.Lines(string(groups)) {
		group, unified := strings.CutPrefix(strings.TrimSuffix(line, "\n"), "0::")
		for below := ""; unified && group != below; group, below = path.Dir(group), group {
			text, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", group, "memory.high")) // a group may have none, or say "max"
			if limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
				least = min(least, limit)
			}
		}
	}
	return least, err
}
