// Package pebblekv is a kv.Store on Pebble.
package pebblekv

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/kv"
)

// A store takes a few hundred kilobytes of random keys between flushes, and is seldom read. Pebble's defaults suit
// far larger flushes: they would merge every second one into a level of 64 MiB, which writes each byte 90 times.
const (
	memTableBytes = 1 << 20
	// Memtables count against the cache. The rest has the filters and indexes of about two million keys, which every lookup needs.
	// In a build with cgo, a larger cache takes twice its size, since its blocks spread over the C library's arenas.
	cacheBytes   = 8 << 20
	maxOpenFiles = 128
	// flushesPerMerge gather before they are merged into a first level of baseLevelBytes.
	flushesPerMerge = 16
	baseLevelBytes  = 4 << 20
	firstFileBytes  = 2 << 20 // files double at every second level
)

// Open opens a store in dir. It keeps no write-ahead log: Pebble flushes whole memtables in order, and a
// batch is never split between two, which gives just the guarantee that kv.Store states.
//
// Opening for writes needs room. So on a full disk a store is opened for reading, and again at its first write.
func Open(fs vfs.FS, dir string, log *slog.Logger) (kv.Store, error) {
	return openSized(fs, dir, log, false)
}

// OpenLarge is Open for a store that takes tens of megabytes a second, and is read all the time. It uses about 256 MiB of memory.
func OpenLarge(fs vfs.FS, dir string, log *slog.Logger) (kv.Store, error) {
	return openSized(fs, dir, log, true)
}

func enlarge(options *pebble.Options) {
	options.MemTableSize, options.CacheSize, options.LBaseMaxBytes, options.MaxOpenFiles = 32<<20, 256<<20, 128<<20, 1024
	options.CompactionConcurrencyRange = func() (lower, upper int) { return 3, 3 }
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] *= 4
	}
}

func openSized(fs vfs.FS, dir string, log *slog.Logger, large bool) (kv.Store, error) {
	s := &pebbleStore{fs: waitingFS{fs, log, new(atomic.Int32)}, dir: dir, large: large}
	if err := s.open(!s.fs.hasRoom(dir)); err != nil {
		return nil, err
	}
	return s, nil
}

type pebbleStore struct {
	fs    waitingFS
	dir   string
	large bool

	mu       sync.RWMutex // held for writing while db is replaced
	db       *pebble.DB   // nil after that has failed, until the next write
	openErr  error        // why it did
	readOnly atomic.Bool

	corruption atomic.Pointer[error]
	failure    atomic.Pointer[failure] // the last in the background
}

func (s *pebbleStore) open(readOnly bool) (err error) {
	log := s.fs.log
	options := &pebble.Options{
		FS: s.fs, ReadOnly: readOnly, DisableWAL: true, Logger: pebbleLog{log},
		FormatMajorVersion: pebble.FormatValueSeparation,
		MemTableSize:       memTableBytes, MemTableStopWritesThreshold: 4, CacheSize: cacheBytes,
		MaxOpenFiles: maxOpenFiles, LBaseMaxBytes: baseLevelBytes,
		L0CompactionThreshold: 2 * flushesPerMerge, // it merges at half
		L0StopWritesThreshold: math.MaxInt32,       // a write that waited for a merge that fails would never end
		// By default corruption is fatal. Here the errors of reads and writes let the caller rebuild the store.
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			if s.corruption.CompareAndSwap(nil, &info.Details) {
				log.Error("a store is corrupt", "file", info.Path, "error", info.Details)
			}
		}, BackgroundError: s.backOff()},
	}
	// The default scheduler wakes ten times a second to see if more compactions may run at once. Here that number is
	// fixed, and the end of one compaction starts the next.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = firstFileBytes << (level / 2)
	}
	if s.large {
		enlarge(options)
	}
	if s.db, err = pebble.Open(s.dir, options); err != nil {
		s.openErr = fmt.Errorf("opening the store %s: %w", s.dir, err)
		return s.openErr
	}
	s.readOnly.Store(readOnly)
	return nil
}

// makeWritable waits for room if the store is open only for reading.
func (s *pebbleStore) makeWritable() error {
	if !s.readOnly.Load() {
		return nil
	}
	_ = s.fs.retry(s.needRoom) // it ends only with room
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.db == nil:
		return s.open(false)
	case s.readOnly.Load():
		return errors.Join(s.db.Close(), s.open(false))
	}
	return nil
}

func (s *pebbleStore) needRoom() error {
	if s.fs.hasRoom(s.dir) {
		return nil
	}
	return fmt.Errorf("writing the store %s: %w", s.dir, syscall.ENOSPC)
}

// retryPause slows down the retries of a failed flush or merge, which Pebble would make at once and without end.
const retryPause = 100 * time.Millisecond

type failure struct {
	err error
	at  time.Time
}

func (s *pebbleStore) backOff() func(error) {
	const logEvery = 600
	var failures atomic.Uint64
	return func(err error) {
		if failures.Add(1)%logEvery == 1 {
			s.fs.log.Error("a store cannot write, and keeps trying; check the disk", "error", err)
		}
		s.failure.Store(&failure{err, time.Now()})
		time.Sleep(retryPause)
	}
}

// failing returns any corruption that was found, or else an error that Pebble's retries still meet.
func (s *pebbleStore) failing() error {
	if err := s.corruption.Load(); err != nil {
		return fmt.Errorf("the store %s is corrupt: %w", s.dir, *err)
	}
	if f := s.failure.Load(); f != nil && time.Since(f.at) < 10*retryPause {
		return fmt.Errorf("writing the store %s: %w", s.dir, f.err)
	}
	return nil
}

func (s *pebbleStore) Get(key []byte) ([]byte, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.db == nil {
		return nil, s.openErr
	}
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

func (s *pebbleStore) Scan(low, high []byte, visit func(key, value []byte) bool) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.db == nil {
		return s.openErr
	}
	iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: low, UpperBound: high})
	if err != nil {
		return err
	}
	for ok := iter.First(); ok; ok = iter.Next() {
		value, err := iter.ValueAndErr()
		if err != nil || !visit(iter.Key(), value) {
			return errors.Join(err, iter.Close())
		}
	}
	return iter.Close()
}

func (s *pebbleStore) NewBatch() kv.Batch { return pebbleBatch{s, new(pebble.Batch)} }

func (s *pebbleStore) Flush() error {
	if s.readOnly.Load() {
		return nil
	}
	if err := s.failing(); err != nil {
		return err
	}
	flushed, err := s.db.AsyncFlush()
	for ; err == nil; err = s.failing() {
		select {
		case <-flushed:
			return nil
		case <-time.After(retryPause):
		}
	}
	return err
}

func (s *pebbleStore) Full() bool { return s.fs.waiting.Load() > 0 }

// Close does not wait for room. On a full disk it fails, and leaves the store as a crash would.
func (s *pebbleStore) Close() error {
	if s.db == nil {
		return nil
	}
	if err := s.needRoom(); err != nil && !s.readOnly.Load() {
		return err
	}
	if s.Full() {
		return fmt.Errorf("writing the store %s: %w", s.dir, syscall.ENOSPC)
	}
	return errors.Join(s.Flush(), s.db.Close())
}

// pebbleBatch ignores the errors of writes, which only an indexed batch can return.
type pebbleBatch struct {
	store *pebbleStore
	batch *pebble.Batch
}

func (b pebbleBatch) Set(key, value []byte)        { _ = b.batch.Set(key, value, nil) }
func (b pebbleBatch) Delete(key []byte)            { _ = b.batch.Delete(key, nil) }
func (b pebbleBatch) DeleteRange(low, high []byte) { _ = b.batch.DeleteRange(low, high, nil) }
func (b pebbleBatch) Commit() error {
	if err := cmp.Or(b.store.makeWritable(), b.store.failing()); err != nil {
		return err
	}
	return b.store.db.Apply(b.batch, pebble.NoSync)
}

type pebbleLog struct{ log *slog.Logger }

func (l pebbleLog) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
