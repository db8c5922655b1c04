package fault

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"harborline.example/harborline/internal/testing/bench/proc"
)

const (
	// largeBytes is the size from which a file is worth not copying while its node is stopped.
	largeBytes = 1 << 20
	// quietTime is how long a file must have been left alone for its time stamp to prove that. Time stamps are
	// as coarse as the kernel's tick.
	quietTime = 50 * time.Millisecond
	// reopened is the one file that a node overwrites without keeping it open: an executor's tail.
	reopened = "tail"
)

// diskCopy is a node's data as it was at one instant, as a crash of its process would have left it.
//
// The node is stopped for that instant, so it has to be short although the disk may hold gigabytes. Large files
// that the node does not have open for writing are only linked. Large ones that it has, but is not writing to, are
// copied beforehand. That leaves small files and the ends of its logs.
type diskCopy struct {
	dir    string
	linked map[string]fs.FileInfo // by their path in dir
}

func copyDisk(v *victim, scratch string) (*diskCopy, error) {
	dir, err := os.MkdirTemp(scratch, "copy")
	if err != nil {
		return nil, err
	}
	early, err := os.MkdirTemp(scratch, "early")
	if err != nil {
		return nil, err
	}
	c := &diskCopy{dir: dir, linked: map[string]fs.FileInfo{}}
	ready := copyQuietFiles(v, early)

	err = v.freeze()
	if err == nil {
		v.mu.Lock()
		err = c.fill(v.DataDir(), mayChange(v.PID()), ready)
		v.copies = append(v.copies, c)
		v.mu.Unlock()
	}
	return c, errors.Join(err, v.thaw())
}

// mayChange tells which files a process may yet write to.
func mayChange(pid int) func(fs.FileInfo) bool {
	open, err := proc.Writing(pid)
	return func(file fs.FileInfo) bool {
		return err != nil || file.Name() == reopened ||
			slices.ContainsFunc(open, func(other fs.FileInfo) bool { return os.SameFile(file, other) })
	}
}

// earlyCopy is a file that was copied while its node ran.
type earlyCopy struct {
	path string
	of   fs.FileInfo
}

// copyQuietFiles passes over whatever fails: fill copies that.
func copyQuietFiles(v *victim, into string) map[string]earlyCopy {
	ready, open := map[string]earlyCopy{}, mayChange(v.PID())
	_ = filepath.Walk(v.DataDir(), func(path string, file fs.FileInfo, err error) error {
		if err == nil && file.Size() >= largeBytes && open(file) && time.Since(file.ModTime()) > quietTime {
			if to := filepath.Join(into, fmt.Sprint(len(ready))); copyFile(path, to) == nil {
				ready[path] = earlyCopy{path: to, of: file}
			}
		}
		return nil
	})
	return ready
}

func (c *diskCopy) fill(from string, open func(fs.FileInfo) bool, ready map[string]earlyCopy) error {
	return filepath.Walk(from, func(path string, file fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		to := filepath.Join(c.dir, path[len(from):])
		switch early, ok := ready[path]; {
		case file.IsDir():
			return os.MkdirAll(to, 0o700)
		case ok && unchanged(early.of, file):
			return os.Rename(early.path, to)
		case file.Size() >= largeBytes && !open(file):
			c.linked[to] = file
			return os.Link(path, to)
		default:
			return copyFile(path, to)
		}
	})
}

// verify fails if the node has written to a linked file after all. Otherwise the copy may now be used as a disk.
func (c *diskCopy) verify() error {
	for path, then := range c.linked {
		if now, err := os.Stat(path); err != nil || !unchanged(then, now) {
			return fmt.Errorf("the node rewrote %s after closing it, so the copy is not of one instant", then.Name())
		}
	}
	return nil
}

// detach replaces the links by copies, since a node that starts may reopen any of its files.
func (c *diskCopy) detach() error {
	for path, then := range c.linked {
		if now, err := os.Stat(path); err != nil || !unchanged(then, now) {
			continue // The copy has become the node's disk, or verify will refuse it.
		}
		if err := errors.Join(copyFile(path, path+"~"), os.Rename(path+"~", path)); err != nil {
			return err
		}
		delete(c.linked, path)
	}
	return nil
}

func unchanged(then, now fs.FileInfo) bool {
	return os.SameFile(then, now) && then.Size() == now.Size() && then.ModTime().Equal(now.ModTime())
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
