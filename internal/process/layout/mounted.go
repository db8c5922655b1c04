package layout

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/node"
)

// maxGivenDepth is that of seats/NAME/chain-genesis. It also ends a circle of links.
const maxGivenDepth = 3

// GivenFiles lists, by their paths from dir, the files that a node is given and does not write. It follows links, and
// passes over the names with two leading dots under which Kubernetes keeps a mount's versions.
func GivenFiles(dir string) ([]string, error) { return givenFiles(dir, ".", maxGivenDepth) }

func givenFiles(dir, below string, depth int) (files []string, _ error) {
	entries, err := os.ReadDir(filepath.Join(dir, below))
	for i := 0; err == nil && i < len(entries); i++ {
		name := filepath.Join(below, entries[i].Name())
		if strings.HasPrefix(name, "..") || name == dataDir || Disposable(name) {
			continue
		}
		var info fs.FileInfo
		if info, err = os.Stat(filepath.Join(dir, name)); err == nil && info.Mode().IsRegular() {
			files = append(files, name)
		} else if err == nil && info.IsDir() && depth > 1 {
			var inner []string
			inner, err = givenFiles(dir, name, depth-1)
			files = append(files, inner...)
		}
	}
	return files, err
}

// LinkFiles gives a node's folder a link to each file in another folder, which may be read-only. So a key never reaches the
// node's disk, and the node sees a changed file as it would in its own folder. A file that the node has written stays.
func LinkFiles(dir, from string) error {
	from, err := filepath.Abs(from)
	if err != nil {
		return err
	}
	files, err := GivenFiles(from)
	if err != nil {
		return err
	}
	for _, name := range files {
		link := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(link), 0o700); err != nil {
			return err
		}
		if target, err := os.Readlink(link); err == nil && target != filepath.Join(from, name) {
			if err := os.Remove(link); err != nil {
				return err
			}
		}
		if err := os.Symlink(filepath.Join(from, name), link); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

func newDiskMark(dir string) string { return filepath.Join(DataDir(dir), node.NewDiskMark) }

// IsNew reports whether a node's folder says that its key has never run.
func IsNew(dir string) bool { return has(DataDir(dir), node.NewDiskMark) }

// MarkNew says that in a folder without data. A node takes any other empty folder for a lost disk, and catches up before it signs.
func MarkNew(dir string) error {
	if err := durable.MkdirAll(durable.OS, dir, 0o700); err != nil {
		return err
	}
	lock, err := Lock(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if HasData(dir) || has(DataDir(dir), RestoringFile) {
		return fmt.Errorf("%s has a node's data, so its key is not new", dir)
	} else if err := durable.MkdirAll(durable.OS, DataDir(dir), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(newDiskMark(dir), nil, 0o644)
}

// UnmarkNew takes the mark from a folder whose key is to run on another disk.
func UnmarkNew(dir string) error { return os.RemoveAll(newDiskMark(dir)) }
