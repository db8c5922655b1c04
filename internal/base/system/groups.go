package system

import (
	"io/fs"
	"path"
	"strings"
)

// ControlGroups returns the folders of the process's control group and of those above it, under version 2 of those. A limit on any
// of them binds the process, and shows only there. root is the whole file system.
func ControlGroups(root fs.FS) (folders []string, _ error) {
	groups, err := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		group, unified := strings.CutPrefix(strings.TrimSuffix(line, "\n"), "0::")
		for below := ""; unified && group != below; group, below = path.Dir(group), group {
			folders = append(folders, path.Join("sys/fs/cgroup", group))
		}
	}
	return folders, err
}
