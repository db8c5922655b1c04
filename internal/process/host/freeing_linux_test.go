package host

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var largeContent = bytes.Repeat([]byte{7}, 2*leastHeldBytes)

// stepped takes a step only when it is told to.
type stepped struct {
	*freeing
	t     *testing.T
	path  string
	steps chan struct{}
}

func newStepped(t *testing.T) *stepped {
	s := &stepped{t: t, path: filepath.Join(t.TempDir(), "large"), steps: make(chan struct{})}
	s.freeing = &freeing{FS: roomless{vfs.Default}, pause: func() { <-s.steps }}
	t.Cleanup(func() { close(s.steps) })
	require.NoError(t, os.WriteFile(s.path, largeContent, 0o600))
	h, _ := holdLarge(s.path)
	if h == nil {
		t.Skip("this file system frees files at once")
	}
	require.NoError(t, unix.Close(h.fd))
	return s
}

// roomless reports no room, so that all which is reported is what waits.
type roomless struct{ vfs.FS }

func (roomless) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, UsedBytes: 1 << 30}, nil
}

func (s *stepped) waits() int {
	usage, err := s.GetDiskUsage(filepath.Dir(s.path))
	require.NoError(s.t, err)
	return int(usage.AvailBytes)
}

func (s *stepped) stepTo(left int) {
	s.steps <- struct{}{}
	require.Eventually(s.t, func() bool { return s.waits() == left }, time.Minute, time.Millisecond)
}

func TestALargeFileLosesItsNameAtOnceAndItsBlocksInSteps(t *testing.T) {
	s := newStepped(t)
	require.NoError(t, s.Remove(s.path))
	require.NoFileExists(t, s.path)
	require.ErrorIs(t, s.Remove(s.path), fs.ErrNotExist)
	require.Equal(t, len(largeContent), s.waits())
	fd := s.held[0].fd
	for left := len(largeContent) - leastFreeBytes; left > 0; left -= leastFreeBytes {
		s.stepTo(left)
		var stat unix.Stat_t
		require.NoError(t, unix.Fstat(fd, &stat))
		require.EqualValues(t, left, stat.Size)
	}
	s.stepTo(0)
}

func TestAFileThatABackupHasOpenKeepsItsBytes(t *testing.T) {
	s := newStepped(t)
	backup, err := os.Open(s.path)
	require.NoError(t, err)
	defer backup.Close()
	require.NoError(t, s.Remove(s.path))
	s.stepTo(0)
	found, err := io.ReadAll(backup)
	require.NoError(t, err)
	require.True(t, bytes.Equal(largeContent, found))
}

func TestAFileWithAnotherNameKeepsItsBytes(t *testing.T) {
	s := newStepped(t)
	late, _ := holdLarge(s.path) // as if the other name came just after this look
	defer unix.Close(late.fd)
	require.NoError(t, os.Link(s.path, s.path+".hard"))
	require.NoError(t, os.Symlink(s.path+".hard", s.path+".soft"))
	require.NoError(t, s.Remove(s.path))
	require.NoError(t, s.Remove(s.path+".soft"))
	require.Zero(t, s.waits())
	require.False(t, late.shorten(0))
	found, err := os.ReadFile(s.path + ".hard")
	require.NoError(t, err)
	require.True(t, bytes.Equal(largeContent, found))
}

func TestNothingWaitsOnADiskThatNeedsTheRoom(t *testing.T) {
	s := newStepped(t)
	require.False(t, s.keep(&heldFile{fd: -1, bytes: leastHeldBytes}, roomRatio*leastHeldBytes-1))
	for range maxHeldFiles {
		require.True(t, s.keep(&heldFile{fd: -1, bytes: leastHeldBytes}, 1<<40))
	}
	require.False(t, s.keep(&heldFile{fd: -1, bytes: leastHeldBytes}, 1<<40), "nor do more than a few files")
}
