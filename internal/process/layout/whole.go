package layout

import (
	"os"
	"path/filepath"
)

// wholeMark lies in the data, so that it is lost with that. Taking it back needs no room on the disk.
const wholeMark = "whole"

// IsWhole reports whether the node with this folder has been ready since it last started, and has not lacked its past since.
func IsWhole(dir string) bool { return has(DataDir(dir), wholeMark) }

// MarkWhole sets what IsWhole reports.
func MarkWhole(dir string, whole bool) error {
	path := filepath.Join(DataDir(dir), wholeMark)
	if whole {
		return os.WriteFile(path, nil, 0o644)
	}
	return os.RemoveAll(path)
}
