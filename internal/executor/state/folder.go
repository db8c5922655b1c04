package state

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/parallel"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// mostInMemory is the largest state that stays in memory, as its limit counts it. A larger one would take over half a
	// minute to load.
	mostInMemory = wire.DefaultStateLimit
	// changedKeyBytes is the memory that a changed key of a state on disk takes, besides itself and its value. Most of that is
	// for its bucket and the forks above it.
	changedKeyBytes = 640
	// Changes may take changesBytes, or one byte for each statePerChange of the state. The more they take, the less often a file
	// is written, and the longer a start takes.
	changesBytes, statePerChange = 768 << 20, 16
	// A file or a page that would be larger than this is split in four.
	mostFileBytes, mostPageBytes = 32 << 20, 8 << 10
	// Up to mostWriters files are made at once. Each takes about writerBytes of memory.
	mostWriters, writerBytes = 8, 128 << 20
	// otherProcs are for the chain and the events meanwhile.
	otherProcs = 4

	// suspectName marks a folder in which a read has failed.
	suspectName = "suspect"
)

// Folder is where a state has its pages, if it outgrows its memory. With a nil one, a state stays in memory. A process may
// open a folder only once for writing.
type Folder struct {
	fs     vfs.FS
	dir    string
	memory int
	*counts
}

type counts struct {
	batches        atomic.Uint64 // no file is of a later batch
	reads, written atomic.Uint64
	share          atomic.Pointer[func() int] // see State.Share
}

// OpenFolder changes nothing on the disk, and the folder need not exist.
func OpenFolder(files vfs.FS, dir string) (*Folder, error) {
	d := &Folder{fs: files, dir: dir, counts: new(counts)}
	err := d.each(func(_ string, batch uint64) error {
		d.batches.Store(batch)
		return nil
	})
	return d, err
}

// Within returns the folder for a state that may keep so many bytes in memory.
func (d *Folder) Within(memory int) *Folder { return &Folder{d.fs, d.dir, memory, d.counts} }

// NeededMemory is what Within should be given for a state of some size, as its limit counts it. With less, the state moves
// to the disk sooner, and its files are written more often.
func NeededMemory(stateBytes uint64) uint64 {
	return min(stateBytes, max(changesBytes, stateBytes/statePerChange))
}

func (s Size) counted() int64 { return int64(s.Bytes) + wire.StateBytesPerKey*int64(s.Keys) }

// Share bounds the state's memory by a figure that may fall. The next Flush heeds it.
func (s *State) Share(bytes func() int) {
	if s.folder != nil && bytes != nil {
		s.folder.share.Store(&bytes)
	}
}

// Outgrown reports whether the next Flush will move the state to the disk.
func (s *State) Outgrown() bool { return s.table != nil && !s.folder.fitsMemory(s.table.size()) }

func (d *Folder) allowed() int64 {
	if share := d.share.Load(); share != nil {
		return int64(min(d.memory, (*share)()))
	}
	return int64(d.memory)
}

func (d *Folder) fitsMemory(s Size) bool {
	return d == nil || s.counted() <= min(d.allowed(), mostInMemory)
}

func (d *Folder) changesBytes(s Size) int {
	return int(min(d.allowed(), max(changesBytes, s.counted()/statePerChange)))
}

// Little memory makes files and pages small too, so that a test's few keys fill many.
func (d *Folder) fileBytes() int { return min(mostFileBytes, max(d.memory/4, 1)) }
func (d *Folder) pageBytes() int { return min(mostPageBytes, d.fileBytes()/8) }
func (d *Folder) writers() int   { return min(mostWriters, max(d.memory/writerBytes/2, 1)) }

func (d *Folder) path(name string) string { return d.fs.PathJoin(d.dir, name) }

// each visits the files by ascending batch.
func (d *Folder) each(visit func(name string, batch uint64) error) error {
	names, err := d.fs.List(d.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	slices.Sort(names)
	for i := 0; i < len(names) && err == nil; i++ {
		var batch uint64
		if _, malformed := fmt.Sscanf(names[i], "%16x-", &batch); malformed == nil {
			err = visit(names[i], batch)
		}
	}
	return err
}

// Batch numbers the files that have been begun so far. All later ones have a higher number.
func (d *Folder) Batch() uint64 { return d.batches.Load() }

// Sweep deletes the files up to a Batch, but for those to keep. Any of the lists may be nil.
func (d *Folder) Sweep(through uint64, keep ...*Files) error { return d.sweep(1, through, keep...) }

func (d *Folder) sweep(from, through uint64, keep ...*Files) error {
	if through < from {
		return nil
	}
	kept := map[string]bool{}
	for _, files := range keep {
		for _, f := range cmp.Or(files, new(Files)).list {
			kept[f.name()] = true
		}
	}
	return d.each(func(name string, batch uint64) error {
		if batch < from || batch > through || kept[name] {
			return nil
		}
		return d.remove(name)
	})
}

func (d *Folder) remove(name string) error {
	if err := d.fs.Remove(d.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// suspect has the next start read every page, so that no executor stops at the same damage twice. If the mark cannot be left, a
// later failure tries again.
func (d *Folder) suspect() {
	if durable.Write(d.fs, d.path(suspectName), func(vfs.File) error { return nil }) == nil {
		_ = durable.SyncDir(d.fs, d.dir)
	}
}

// Open opens the files that were encoded, and reads only their indexes.
func (d *Folder) Open(encoded []byte) (*Files, error) {
	list, err := decodeLabels(encoded)
	if err != nil {
		return nil, err
	}
	files := &Files{make([]*file, len(list))}
	return files, d.inParallel(len(list), func(_ *writer, i int) error {
		files.list[i] = &file{label: list[i], folder: d}
		return files.list[i].open()
	})
}

// checkIfSuspect reads all of the files if a read has failed since the last check.
func (d *Folder) checkIfSuspect(files *Files) error {
	if _, err := d.fs.Stat(d.path(suspectName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := d.inParallel(len(files.list), func(w *writer, i int) error {
		_, err := w.whole(files.list[i])
		return err
	}); err != nil {
		return err
	}
	return d.remove(suspectName)
}

// inParallel runs jobs on a few goroutines, each with a writer of its own. It begins none after one has failed.
func (d *Folder) inParallel(count int, job func(w *writer, i int) error) error {
	return d.withWriters(d.writers(), count, job)
}

func (d *Folder) withWriters(writers, count int, job func(w *writer, i int) error) error {
	var begun atomic.Int64
	errs := make([]error, min(count, writers))
	parallel.For(len(errs), func(lane int) {
		w := &writer{folder: d}
		for i := int(begun.Add(1)) - 1; i < count; i = int(begun.Add(1)) - 1 {
			if len(errs) > 1 {
				parallel.Demand(parallel.Files, len(errs)+otherProcs)
			}
			if errs[lane] = job(w, i); errs[lane] != nil {
				begun.Store(int64(count))
			}
		}
	})
	return cmp.Or(errs...)
}
