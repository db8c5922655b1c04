package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/process/layout"
)

// syncBytes are written between two syncs, so that a copy never holds up a log on the same disk for long.
const syncBytes = 8 << 20

// writer fills a folder with files. Run as root, it gives them to the user that the node runs as.
type writer struct {
	ctx     context.Context
	dir     string
	owner   string
	forNode bool     // and not for a backup, whose files must match their sums
	folders []string // that have new entries
}

// ownerOf names a file's user, since a number may be another user's on another machine.
func ownerOf(info fs.FileInfo) string {
	uid, _ := system.Owner(info)
	id := strconv.Itoa(uid)
	if u, err := user.LookupId(id); err == nil {
		return u.Username
	}
	return id
}

func (w *writer) own(path string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	uid, gid := w.owner, w.owner
	if u, err := user.Lookup(w.owner); err == nil {
		uid, gid = u.Uid, u.Gid
	}
	u, err := strconv.Atoi(uid)
	if err != nil || u == 0 { // this machine has no such user, or it is root
		return nil
	}
	g, _ := strconv.Atoi(gid)
	if err := os.Chown(path, u, g); !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return nil // a network's file system or a container may allow no other owner
}

func (w *writer) makeFolder(dir string) error {
	if !slices.Contains(w.folders, dir) {
		w.folders = append(w.folders, dir)
	}
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := w.makeFolder(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	return w.own(dir)
}

// write creates or replaces a file. A crash leaves all of it or none.
func (w *writer) write(name string, mode fs.FileMode, content io.Reader) (f file, err error) {
	return w.writeIf(name, mode, content, func(file) error { return nil })
}

// writeIf is write, but gives the file its name only if check passes it.
func (w *writer) writeIf(name string, mode fs.FileMode, content io.Reader, check func(file) error) (f file, err error) {
	path := filepath.Join(w.dir, filepath.FromSlash(name))
	if err := w.makeFolder(filepath.Dir(path)); err != nil {
		return f, err
	}
	draft, err := os.CreateTemp(filepath.Dir(path), "copy-*.draft")
	if err != nil {
		return f, err
	}
	defer os.Remove(draft.Name())
	if w.forNode && layout.IsKeyFile(name) {
		var key bytes.Buffer
		f, err = digest(w.ctx, content, &key, func() error { return nil })
		err = errors.Join(err, layout.FillKeyFile(draft, key.Bytes()), draft.Sync())
	} else {
		f, err = digest(w.ctx, content, draft, draft.Sync)
	}
	f.Mode = mode
	if err = errors.Join(err, draft.Chmod(mode.Perm()), w.own(draft.Name()), draft.Close()); err != nil {
		return f, err
	}
	if err := check(f); err != nil {
		return f, err
	}
	return f, os.Rename(draft.Name(), path)
}

// digest copies content in steps, and returns its size and hash.
func digest(ctx context.Context, content io.Reader, to io.Writer, afterStep func() error) (f file, _ error) {
	hash := sha256.New()
	for copied := int64(syncBytes); copied == syncBytes; f.Size += copied {
		var err error
		if copied, err = io.Copy(io.MultiWriter(hash, to), io.LimitReader(content, syncBytes)); err != nil {
			return f, err
		}
		if err := errors.Join(afterStep(), ctx.Err()); err != nil {
			return f, err
		}
	}
	hash.Sum(f.SHA256[:0])
	return f, nil
}

// sync makes the names of all files so far durable.
func (w *writer) sync() error {
	for _, dir := range w.folders {
		if err := durable.SyncDir(durable.OS, dir); err != nil {
			return err
		}
	}
	w.folders = nil
	return nil
}
