package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/process/layout"
)

const (
	// maxDepth ends a walk through links that form a circle.
	maxDepth = 16
	// A node adds or removes a few files a second, and a look at them all takes milliseconds.
	settlePatience = time.Minute
)

// snapshot holds open the files that a folder had at one moment, so that they can be read after their node has deleted
// them.
type snapshot struct {
	dir   string
	skip  func(path string) bool
	files map[string]*heldFile // by their paths from dir, with slashes
}

type heldFile struct {
	*os.File
	info fs.FileInfo // at that moment
}

// takeSnapshot looks at a folder until two looks in a row agree.
func takeSnapshot(ctx context.Context, dir string, skip func(path string) bool) (*snapshot, error) {
	s := &snapshot{dir: dir, skip: skip, files: map[string]*heldFile{}}
	for began := time.Now(); ; {
		changed, err := s.look()
		if err == nil && !changed {
			return s, nil
		}
		if err == nil && time.Since(began) > settlePatience {
			err = fmt.Errorf("the files in %s have not stopped changing for %s", dir, settlePatience)
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			s.close()
			return nil, err
		}
	}
}

// look brings the snapshot up to date, and reports whether that has changed it.
func (s *snapshot) look() (changed bool, err error) {
	seen := make(map[string]bool, len(s.files))
	err = s.walk(".", func(name string, info fs.FileInfo) error {
		seen[name] = true
		if held := s.files[name]; held != nil && os.SameFile(held.info, info) {
			changed = changed || (held.info.Size() != info.Size() && sizeMatters(name))
			held.info = info
			return nil
		}
		changed = true
		return s.hold(name)
	})
	for name := range s.files {
		if !seen[name] {
			changed = true
			s.release(name)
		}
	}
	return changed, err
}

// holdInTurn holds each file of a folder that the snapshot has skipped, and has it used before it holds the next.
func (s *snapshot) holdInTurn(folder string, use func(name string) error) error {
	var failure error // which the walk would pass over if it named a missing file
	err := s.walk(folder, func(name string, _ fs.FileInfo) error {
		if err := s.hold(name); err != nil {
			return err
		} else if failure = use(name); failure != nil {
			return fs.SkipAll
		}
		return nil
	})
	return cmp.Or(failure, err)
}

// sizeMatters is false for a segment, which grows all the time, and which its node takes at any later length too.
func sizeMatters(name string) bool {
	return layout.InData(name) && !disklog.IsSegment(path.Base(name))
}

// walk visits the plain files, and follows links. It passes over what is deleted meanwhile.
func (s *snapshot) walk(name string, visit func(name string, info fs.FileInfo) error) error {
	if strings.Count(name, "/") > maxDepth {
		return fmt.Errorf("%s is over %d folders deep: do its links form a circle?", s.path(name), maxDepth)
	}
	entries, err := os.ReadDir(s.path(name))
	if err != nil {
		return ignoreMissing(err)
	}
	for _, entry := range entries {
		child := path.Join(name, entry.Name())
		if s.skip(s.path(child)) {
			continue
		}
		info, err := os.Stat(s.path(child))
		if err == nil && info.IsDir() {
			err = s.walk(child, visit)
		} else if err == nil && info.Mode().IsRegular() {
			err = visit(child, info)
		}
		if err = ignoreMissing(err); err != nil {
			return err
		}
	}
	return nil
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (s *snapshot) path(name string) string { return filepath.Join(s.dir, name) }

func (s *snapshot) hold(name string) error {
	s.release(name)
	file, err := os.Open(s.path(name))
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	s.files[name] = &heldFile{file, info}
	return nil
}

func (s *snapshot) release(name string) {
	if held := s.files[name]; held != nil {
		_ = held.Close() // nothing was written through it
		delete(s.files, name)
	}
}

func (s *snapshot) close() {
	for name := range s.files {
		s.release(name)
	}
}
