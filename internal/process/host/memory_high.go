package host

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"

	"harborline.example/harborline/internal/base/system"
)

// throttledFrom is the least memory.high of the process's cgroup and of those above it, as systemd's MemoryHigh sets. Past that the
// kernel stalls a process, and does not kill it. root is the whole file system.
func throttledFrom(root fs.FS) (uint64, error) {
	groups, err := system.ControlGroups(root)
	least := uint64(math.MaxUint64)
	for _, group := range groups {
		text, _ := fs.ReadFile(root, path.Join(group, "memory.high")) // a group may have none, or say "max"
		if limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			least = min(least, limit)
		}
	}
	return least, err
}
