package run

import (
	"encoding/binary"
	"errors"
	"io"
	"os"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// NoteBlock is how far apart notes must lie, so that a power cut during the write of one cannot harm another.
const NoteBlock = 4096

const checksumBytes = 8

// Notes is a file of short records at fixed places, each followed by its checksum. Its methods use the disk, so all but
// Commit belong in a Work.
type Notes struct {
	fs     vfs.FS
	path   string
	file   vfs.File // nil until there is room to create it
	direct *disklog.BlockWriter
}

// OpenNotes opens or creates a file. If the disk has no room for a new one, each Write tries again.
func OpenNotes(fs vfs.FS, path string) (*Notes, error) {
	n := &Notes{fs: fs, path: path}
	err := n.open()
	if disklog.IsFull(err) {
		if _, statErr := fs.Stat(path); errors.Is(statErr, os.ErrNotExist) {
			return n, nil
		}
	}
	if err != nil {
		return nil, err
	}
	return n, nil
}

func (n *Notes) open() error {
	file, err := n.fs.OpenReadWrite(n.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	dir, err := n.fs.OpenDir(n.fs.PathDir(n.path))
	if err == nil {
		err = errors.Join(dir.Sync(), dir.Close())
	}
	if err != nil && !disklog.IsFull(err) {
		return errors.Join(err, file.Close())
	}
	n.file, n.direct = file, disklog.OpenBlockWriter(n.fs, n.path)
	return nil
}

func (n *Notes) exists() bool { return n.file != nil }

// Read returns the note of a size at an offset, or nil if none was written there whole.
func (n *Notes) Read(offset, size int) ([]byte, error) {
	if !n.exists() {
		return nil, nil
	}
	b := make([]byte, size+checksumBytes)
	if _, err := n.file.ReadAt(b, int64(offset)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if xxhash.Sum64(b[:size]) != binary.BigEndian.Uint64(b[size:]) {
		return nil, nil
	}
	return b[:size], nil
}

// Write may append to the note. On a file system that copies on write, even replacing one needs room.
func (n *Notes) Write(offset int, note []byte) error { return n.writeSealed(offset, seal(note, nil)) }

func (n *Notes) writeSealed(offset int, sealed []byte) error {
	if !n.exists() {
		if err := n.open(); err != nil {
			return err
		}
	}
	_, err := n.file.WriteAt(sealed, int64(offset))
	return err
}

// seal returns what is stored of a note, and of the finalization that may follow it.
func seal(note []byte, d *wire.Decision) []byte {
	return appendFinalization(appendChecksum(note, 0), d)
}

func appendChecksum(b []byte, from int) []byte {
	return binary.BigEndian.AppendUint64(b, xxhash.Sum64(b[from:]))
}

// Commit is Write and Sync for an event, of a note that is alone in its block. If a direct write cannot do that, it has
// slowly do it in a Work. It runs done as a later event, and nothing else may use the file until then.
func (n *Notes) Commit(env node.Env, offset int, note []byte, slowly func() error, done func(error)) {
	n.commitSealed(env, offset, seal(note, nil), slowly, done)
}

func (n *Notes) commitSealed(env node.Env, offset int, sealed []byte, slowly func() error, done func(error)) {
	n.direct.Write(env, sealed, int64(offset), func(err error) {
		if errors.Is(err, node.ErrWouldBlock) || disklog.IsFull(err) {
			env.Work(func() { err = slowly() }, func() { done(err) })
		} else {
			done(err)
		}
	})
}

// Sync makes what was written or read outlast a power cut.
func (n *Notes) Sync() error { return n.file.SyncData() }

// Close closes the file.
func (n *Notes) Close() error {
	if !n.exists() {
		return nil
	}
	return errors.Join(n.file.Close(), n.direct.Close())
}
