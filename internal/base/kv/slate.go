package kv

import (
	"errors"
	"io"
	"runtime/debug"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/system"
)

// Slate is a few bytes that outlive the process, but perhaps not the machine: they are never synced, and may be torn.
// A real file is mapped into memory, since a system call for each write would cost 15 µs.
type Slate struct {
	file   vfs.File
	mapped []byte
}

// OpenSlate opens or creates a slate, and returns what is on it. A new one has zeros, and opens even if the disk has no
// room for them.
func OpenSlate(fs vfs.FS, path string, size int) (_ *Slate, content []byte, _ error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, nil, err
	}
	s, content := &Slate{file: file}, make([]byte, size)
	if _, err = file.ReadAt(content, 0); errors.Is(err, io.EOF) {
		if err = s.Write(content); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			return s, content, nil // it stays unmapped, and each Write tries again
		}
	}
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	if fd := file.Fd(); fd != vfs.InvalidFd { // if it cannot be mapped, it is written
		s.mapped, _ = system.Map(fd, size)
	}
	return s, content, nil
}

// Write replaces the content with as many bytes. On a file system that copies on write, even that needs room.
func (s *Slate) Write(content []byte) error {
	if s.mapped != nil && s.copyIn(content) {
		return nil
	}
	_, err := s.file.WriteAt(content, 0) // unlike a fault, it names its cause
	return err
}

func (s *Slate) copyIn(content []byte) (ok bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { ok = recover() == nil }()
	copy(s.mapped, content)
	return true
}

// Close must not run beside a Write.
func (s *Slate) Close() (err error) {
	if s.mapped != nil {
		err = system.Unmap(s.mapped)
	}
	return errors.Join(err, s.file.Close())
}
