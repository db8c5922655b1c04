package pebblekv

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/kv"
)

const keysPerBatch = 20

func open(t *testing.T, fs vfs.FS) kv.Store {
	s, err := Open(fs, "store", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return s
}

// commit writes the batch with this number, which counts from 1. Its keys lie all over the store.
func commit(s kv.Store, number uint32) error {
	b := s.NewBatch()
	value := bytes.Repeat(binary.BigEndian.AppendUint32(nil, number), 250)
	for i := range byte(keysPerBatch) {
		b.Set(binary.BigEndian.AppendUint32([]byte{i}, number), value)
	}
	return b.Commit()
}

// batches requires that the store has some first batches whole and nothing else, and returns their number.
func batches(t *testing.T, s kv.Store) (last uint32) {
	keys := 0
	require.NoError(t, s.Scan(nil, nil, func(key, value []byte) bool {
		require.Equal(t, key[1:], value[:4])
		last = max(last, binary.BigEndian.Uint32(value))
		keys++
		return true
	}))
	require.Equal(t, int(last)*keysPerBatch, keys)
	return last
}

// Pebble does not promise this without a write-ahead log, so each upgrade of it has to be checked.
func TestACrashKeepsWholeBatchesInOrderAndAllThatWasFlushed(t *testing.T) {
	for seed := range uint64(8) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		var last, flushed uint32
		for range 4 {
			s := open(t, fs)
			last = batches(t, s)
			require.GreaterOrEqual(t, last, flushed)
			for range random.IntN(200) { // up to four memtables
				last++
				require.NoError(t, commit(s, last))
				if random.IntN(100) == 0 {
					require.NoError(t, s.Flush())
					flushed = last
				}
			}
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			require.NoError(t, s.Close())
		}
	}
}

// fullDisk refuses all that needs room, while it is full.
type fullDisk struct {
	vfs.FS
	full    atomic.Bool
	refused chan struct{}
}

func newFullDisk() *fullDisk {
	d := &fullDisk{refused: make(chan struct{}, 1)}
	d.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !d.full.Load() || (op.Kind != errorfs.OpCreate && op.Kind != errorfs.OpFileWrite) {
			return nil
		}
		select {
		case d.refused <- struct{}{}:
		default:
		}
		return syscall.ENOSPC
	}))
	return d
}

func (d *fullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}

func TestAStoreOpensOnAFullDiskAndWritesOnceThereIsRoom(t *testing.T) {
	disk := newFullDisk()
	s := open(t, disk)
	require.NoError(t, commit(s, 1))
	require.NoError(t, s.Close())

	disk.full.Store(true)
	require.NoError(t, open(t, disk).Close())
	s = open(t, disk)
	require.EqualValues(t, 1, batches(t, s))
	require.NoError(t, s.Flush())
	require.Empty(t, disk.refused)

	disk.full.Store(false)
	require.NoError(t, commit(s, 2))
	disk.full.Store(true)
	go func() {
		<-disk.refused
		disk.full.Store(false)
	}()
	require.NoError(t, s.Flush())
	require.NoError(t, s.Close())
	s = open(t, disk)
	require.EqualValues(t, 2, batches(t, s))
	require.NoError(t, s.Close())
}

// BenchmarkMissingKey is what a storage node asks of its index for each new batch.
func BenchmarkMissingKey(b *testing.B) {
	s, err := Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	defer s.Close()
	random, key := rand.NewChaCha8([32]byte{}), make([]byte, 33)
	for range 1800 {
		batch := s.NewBatch()
		for range 1000 {
			_, _ = random.Read(key)
			batch.Set(key, key[:12])
		}
		require.NoError(b, batch.Commit())
	}
	require.NoError(b, s.Flush())
	for b.Loop() {
		_, _ = random.Read(key)
		_, err := s.Get(key)
		require.NoError(b, err)
	}
}
