// Package pebblekv is a kv.Store on Pebble.
package pebblekv

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/kv"
)

// A store takes a few hundred kilobytes of random keys between flushes, and is seldom read. Pebble's defaults suit
// far larger flushes: they would merge every second one into a level of 64 MiB, which writes each byte 90 times.
const (
	memTableBytes = 1 << 20
	// Memtables count against the cache, so this leaves blocks to the system's. In a build with cgo, cached blocks
	// spread over the C library's arenas, one for each thread, which then keep several times their size.
	cacheBytes   = memTableBytes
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
	s := &pebbleStore{fs: waitingFS{fs, log}, dir: dir}
	if err := s.open(!s.fs.hasRoom(dir)); err != nil {
		return nil, err
	}
	return s, nil
}

type pebbleStore struct {
	fs  waitingFS
	dir string

	mu       sync.RWMutex // held for writing while db is replaced
	db       *pebble.DB   // nil after that has failed
	readOnly atomic.Bool
}

var errClosed = errors.New("the store could not be opened for writing")

func (s *pebbleStore) open(readOnly bool) (err error) {
	log := s.fs.log
	options := &pebble.Options{
		FS: s.fs, ReadOnly: readOnly, DisableWAL: true, Logger: pebbleLog{log},
		FormatMajorVersion: pebble.FormatValueSeparation,
		MemTableSize:       memTableBytes, MemTableStopWritesThreshold: 4, CacheSize: cacheBytes,
		MaxOpenFiles: maxOpenFiles, LBaseMaxBytes: baseLevelBytes,
		L0CompactionThreshold: 2 * flushesPerMerge, L0StopWritesThreshold: 4 * flushesPerMerge, // it merges at half
		// By default corruption is fatal. Here the read's error lets the caller rebuild the store.
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			log.Error("a store is corrupt", "file", info.Path, "error", info.Details)
		}, BackgroundError: backOff(log)},
	}
	// The default scheduler wakes ten times a second to see if more compactions may run at once. Here that number is
	// fixed, and the end of one compaction starts the next.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = firstFileBytes << (level / 2)
	}
	if s.db, err = pebble.Open(s.dir, options); err != nil {
		return fmt.Errorf("opening the store %s: %w", s.dir, err)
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
		return errClosed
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

// backOff slows down the retries of a failed flush, which Pebble would make without a pause.
func backOff(log *slog.Logger) func(error) {
	const pause, logEvery = 100 * time.Millisecond, 600
	var failures atomic.Uint64
	return func(err error) {
		if failures.Add(1)%logEvery == 1 {
			log.Error("a store cannot write, and keeps trying; check the disk", "error", err)
		}
		time.Sleep(pause)
	}
}

func (s *pebbleStore) Get(key []byte) ([]byte, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.db == nil {
		return nil, errClosed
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
		return errClosed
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
	return s.db.Flush()
}

// Close does not wait for room. On a full disk it fails, and leaves the store as a crash would.
func (s *pebbleStore) Close() error {
	if s.db == nil {
		return nil
	}
	if err := s.needRoom(); err != nil && !s.readOnly.Load() {
		return err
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
	if err := b.store.makeWritable(); err != nil {
		return err
	}
	return b.store.db.Apply(b.batch, pebble.NoSync)
}

type pebbleLog struct{ log *slog.Logger }

func (l pebbleLog) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
