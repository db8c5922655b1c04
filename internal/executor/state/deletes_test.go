package state

import (
	"bytes"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
)

// watchedFS calls a function, if it has one, before each read.
type watchedFS struct {
	vfs.FS
	reading atomic.Pointer[func()]
}

type watchedFile struct {
	vfs.File
	fs *watchedFS
}

func (fs *watchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	return watchedFile{f, fs}, err
}

func (f watchedFile) ReadAt(into []byte, offset int64) (int, error) {
	if reading := f.fs.reading.Load(); reading != nil {
		(*reading)()
	}
	return f.File.ReadAt(into, offset)
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestASlotThatDeletesMuchOnDiskLoadsLittleOfItAtOnce(t *testing.T) {
	const valueBytes, keys = 8 << 20, 3 * maxUndoBytes / (8 << 20)
	fs, value := &watchedFS{FS: vfs.Default}, bytes.Repeat([]byte{1}, valueBytes)
	loader := must(OpenFolder(fs, t.TempDir())).Within(valueBytes).Load(nil)
	var deletes Changes
	loader.Fill(func() {
		for key := range uint64(keys) {
			loader.Apply(Changes{}.Add(numbered(key), value))
			deletes = deletes.Add(numbered(key), nil)
		}
	})
	s, _, err := loader.Finish(0)
	check(err)
	before, grown := liveHeap(), 0
	fs.reading.Store(new(func() { grown = max(grown, liveHeap()-before) }))
	check(s.Apply(1, deletes.Add(numbered(keys-1), nil)))
	assert.Positive(t, grown)
	assert.Less(t, grown, 2*maxUndoBytes)
	assert.Zero(t, s.Size(), "though one key was deleted twice")
	_, kept := s.At(0)
	assert.False(t, kept)
}
