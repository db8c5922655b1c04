package pebblekv

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// No read asks for the rotten entries, so only a merge meets them.
func TestRotThatAMergeFindsFailsLaterWrites(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs)
	require.NoError(t, commit(s, 1))
	require.NoError(t, s.Close())
	names, err := fs.List("store")
	require.NoError(t, err)
	table := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	file, err := fs.OpenReadWrite(fs.PathJoin("store", table), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("rot"), 20)
	require.NoError(t, err)
	require.NoError(t, file.Close())

	s = open(t, fs)
	for number := uint32(2); err == nil; number++ {
		if err = commit(s, number); err == nil {
			err = s.Flush()
		}
	}
	require.ErrorContains(t, err, "corrupt")
	require.Error(t, s.Close())
}

func TestAFlushThatFailsReturnsItsErrorAndCanBeRepeated(t *testing.T) {
	var refusing atomic.Bool
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if refusing.Load() && op.Kind == errorfs.OpCreate {
			return &os.PathError{Op: "create", Path: op.Path, Err: syscall.EPERM}
		}
		return nil
	})))
	require.NoError(t, commit(s, 1))
	refusing.Store(true)
	for range 10 {
		require.ErrorIs(t, s.Flush(), syscall.EPERM)
	}
	refusing.Store(false)
	for s.Flush() != nil {
		time.Sleep(retryPause)
	}
	require.EqualValues(t, 1, batches(t, s))
	require.NoError(t, s.Close())
}

func TestAStoreSaysThatItWaitsForRoom(t *testing.T) {
	disk := newFullDisk()
	s := open(t, disk)
	require.NoError(t, commit(s, 1))
	require.False(t, s.Full())
	disk.full.Store(true)
	flushed := make(chan error)
	go func() { flushed <- s.Flush() }()
	<-disk.refused
	for !s.Full() {
		<-disk.refused
	}
	disk.full.Store(false)
	require.NoError(t, <-flushed)
	require.False(t, s.Full())
	require.NoError(t, s.Close())
}
