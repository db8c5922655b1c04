package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
)

const (
	// stepBytes are written and synced, or read, at a time. So a copy does not hold up a log on the same device, shows
	// its progress, and ends soon after it is given up.
	stepBytes = 1 << 20
	// listStep names are read from a folder at a time.
	listStep = 4096
)

// folder is an archive in a folder. It never creates that folder, whose absence may mean that it is not mounted. All
// is created beneath open handles, so no call goes on under a bare mount point.
type folder string

// reach flattens its error, since a missing root does not say that a file is missing.
func (f folder) reach() (*os.Root, error) {
	root, err := os.OpenRoot(string(f))
	if err != nil {
		return nil, fmt.Errorf("the archive's folder: %s", err.Error())
	}
	return root, nil
}

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

// open opens a file or a folder for reading.
func (f folder) open(name string) (*os.File, error) {
	file, err := os.Open(f.path(name))
	if err == nil {
		return file, nil
	}
	root, unreached := f.reach()
	if unreached != nil {
		return nil, unreached
	}
	return nil, errors.Join(err, root.Close())
}

// opens reports whether this process may read a file, which its mode alone does not tell.
func (f folder) opens(name string) bool {
	file, err := os.Open(f.path(name))
	return err == nil && file.Close() == nil
}

// enter opens a folder of the archive, and creates it if need be. Any folder on the way may be a link to elsewhere.
func (f folder) enter(dir string) (*os.Root, error) {
	if dir == "." {
		return f.reach()
	}
	parent, err := f.enter(path.Dir(dir))
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	if _, err = parent.Lstat(path.Base(dir)); errors.Is(err, fs.ErrNotExist) {
		if err := parent.MkdirAll(path.Base(dir), 0o700); err != nil {
			return nil, err
		}
	}
	return os.OpenRoot(f.path(dir))
}

// put writes its draft in a folder of its own, since a try that was given up may still be running. A try can thus
// rename only what it has itself written whole. The one that succeeds removes what the others have left.
func (f folder) put(ctx context.Context, name string, data *io.SectionReader) error {
	base := path.Base(name)
	dir, err := f.enter(path.Dir(name))
	if err != nil {
		return err
	}
	defer dir.Close()
	drafts := "." + base + ".drafts"
	own := path.Join(drafts, rand.Text())
	if err := dir.MkdirAll(own, 0o700); err != nil {
		return err
	}
	draft := path.Join(own, base+".draft")
	if err = writeDraft(ctx, dir, draft, data); err == nil {
		err = dir.Rename(draft, base)
	}
	if err != nil {
		_ = dir.RemoveAll(own) // or else the try that succeeds does
		return err
	}
	_ = dir.RemoveAll(drafts) // if it fails, only room is lost
	return f.syncName(name)
}

// syncName makes a file's name durable, and those of its folders.
func (f folder) syncName(name string) (err error) {
	for name != "." && err == nil {
		name = path.Dir(name)
		err = durable.SyncDir(durable.OS, f.path(name))
	}
	return err
}

func writeDraft(ctx context.Context, root *os.Root, name string, data *io.SectionReader) error {
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	buf := make([]byte, min(data.Size(), stepBytes))
	for offset := int64(0); offset < data.Size() && err == nil; offset += stepBytes {
		step := buf[:min(data.Size()-offset, stepBytes)]
		if _, err = io.ReadFull(data, step); err == nil {
			_, err = file.Write(step)
			err = errors.Join(err, file.Sync(), ctx.Err())
		}
	}
	return errors.Join(err, file.Close())
}

func (f folder) get(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	file, err := f.open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if length > stepBytes { // so it is one step of a pass over the file
		defer disklog.Uncache(file, offset+int64(length))
	}
	data := make([]byte, length)
	for done := 0; done < length; noteProgress(ctx) {
		n, err := file.ReadAt(data[done:min(done+stepBytes, length)], offset+int64(done))
		if done += n; errors.Is(err, io.EOF) {
			return data[:done], nil
		} else if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
	}
	return data, nil
}

func (f folder) list(ctx context.Context, prefix string) (files []node.ArchivedFile, err error) {
	parent, start := path.Split(prefix)
	dir, err := f.open(parent)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer dir.Close()
	for ; ctx.Err() == nil; noteProgress(ctx) {
		names, err := dir.Readdirnames(listStep)
		if errors.Is(err, io.EOF) {
			return files, nil
		} else if err != nil {
			return nil, err
		}
		for _, name := range names {
			if !strings.HasPrefix(name, start) {
				continue
			}
			info, err := os.Stat(f.path(parent + name))
			if err != nil {
				return nil, err
			}
			files = append(files, node.ArchivedFile{
				Name: name, Size: info.Size(), Stored: info.ModTime(), Locked: !info.Mode().IsRegular() || !f.opens(parent+name),
			})
			noteProgress(ctx)
		}
	}
	return nil, ctx.Err()
}

func (f folder) remove(_ context.Context, name string) error {
	file, err := f.open(name) // which tells a missing file from a missing archive
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Close(), os.Remove(f.path(name)))
}
