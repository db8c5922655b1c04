package disklog_test

import (
	"bytes"
	"io/fs"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const dir = sim.Dir + "/log"

// owner is a core that has nothing but a log.
type owner struct {
	*disklog.Log
	writer *disklog.Writer
}

func (*owner) Receive(wire.NodeID, wire.Message) {}
func (*owner) EndTurn() time.Time                { return time.Time{} }
func (*owner) Ready() bool                       { return true }

func startOwner(t require.TestingT, seed uint64, opts disklog.Options) (*sim.World, *sim.Node, *owner) {
	w, o := sim.NewWorld(seed, network), new(owner)
	n := w.Add(wire.NodeID{Role: wire.RoleStorage}, func(cfg node.Config) (core node.Core, err error) {
		o.Log, err = disklog.Open(cfg.FS, dir, opts)
		o.writer = disklog.NewWriter(cfg.Env, o.Log)
		return o, err
	})
	require.NoError(t, n.Start())
	return w, n, o
}

var network = sim.NewNetwork(sim.SmallShape)

// replay writes damage as "!".
func replay(t require.TestingT, l *disklog.Log, from disklog.Position) []string {
	records := []string{}
	require.NoError(t, l.Replay(from, func(e disklog.Entry) bool {
		if e.Damage != nil {
			require.ErrorIs(t, e.Damage, disklog.ErrCorrupt)
			e.Data = []byte("!")
		}
		records = append(records, string(e.Data))
		return true
	}))
	return records
}

func put(t require.TestingT, l *disklog.Log, records ...string) (positions []disklog.Position) {
	for _, record := range records {
		at, err := l.Append([]byte(record))
		require.NoError(t, err)
		require.NoError(t, l.Sync())
		positions = append(positions, at)
	}
	return positions
}

func TestCrashesKeepAPrefixWithAllThatWasSynced(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		opts := disklog.Options{SegmentBytes: 6000, ZeroAhead: rapid.SampledFrom([]int{0, 8192}).Draw(t, "zeros")}
		_, n, o := startOwner(t, rapid.Uint64().Draw(t, "seed"), opts)
		records, synced, last := []string{}, 0, disklog.Position(0)
		restart := func(stop func()) func(*rapid.T) {
			return func(t *rapid.T) {
				stop()
				require.NoError(t, n.Start())
				found := replay(t, o.Log, 0)
				require.GreaterOrEqual(t, len(found), synced)
				require.Equal(t, records[:len(found)], found)
				records, synced = found, len(found)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				record := bytes.Repeat([]byte{byte(len(records))}, rapid.IntRange(0, 2000).Draw(t, "size"))
				at, err := o.Append(record)
				require.NoError(t, err)
				require.Greater(t, at, last, "a position was given twice")
				got, err := o.Read(at)
				require.NoError(t, err)
				require.Equal(t, record, got)
				records, last = append(records, string(record)), at
			},
			"sync": func(t *rapid.T) {
				require.NoError(t, o.Sync())
				synced = len(records)
			},
			"crash": restart(func() { last = min(last, o.End().Segment().Start()); n.Crash() }),
			"kill":  restart(n.Kill),
			"close": restart(func() {
				require.NoError(t, o.Close())
				synced = len(records)
				n.Crash()
			}),
		})
	})
}

// The simulated disk may ruin a whole sector that a crash finds being written.
func TestACrashInTheWritersNextGroupSparesAllThatItCalledDurable(t *testing.T) {
	for seed := range uint64(300) {
		w, n, o := startOwner(t, seed, disklog.Options{SegmentBytes: 20_000, ZeroAhead: int(seed%2) * 8192})
		durable := map[disklog.Position][]byte{}
		for round := range 3 {
			for i := range 1 + w.Rand.IntN(8) {
				record := bytes.Repeat([]byte{byte(round*8 + i + 1)}, w.Rand.IntN(1500))
				n.Do(func() { o.writer.Append(record, func(at disklog.Position) { durable[at] = record }) })
				w.Run(w.Upto(2 * w.WorkTime))
			}
			n.CrashAtSync()
			n.Do(func() { o.writer.Append([]byte("last"), nil) })
			w.Run(time.Second)
			require.False(t, n.Up())
			require.NoError(t, n.Start())
			for at, record := range durable {
				got, err := o.Read(at)
				require.NoError(t, err, "seed %d", seed)
				require.Equal(t, record, got)
			}
			require.NotContains(t, replay(t, o.Log, 0), "!", "seed %d", seed)
		}
	}
}

func TestRotInAnyByteCostsOneRecordAndIsReported(t *testing.T) {
	records := []string{"first", "second", "third", "fourth"}
	for offset := range int(disklog.Position(0).Next(len("second"))) {
		_, n, o := startOwner(t, 1, disklog.Options{})
		at := put(t, o.Log, records...)
		n.Kill()
		path := n.Disk.Files()[0]
		data := n.Disk.ReadFile(path)
		data[int(uint32(at[1]))+offset] ^= 4
		n.Disk.WriteFile(path, data)
		require.NoError(t, n.Start())
		require.Equal(t, []string{"first", "!", "third", "fourth"}, replay(t, o.Log, 0))
		_, err := o.Read(at[1])
		require.ErrorIs(t, err, disklog.ErrCorrupt)
	}
}

func TestReplayFromAPositionAndDrop(t *testing.T) {
	_, _, o := startOwner(t, 1, disklog.Options{SegmentBytes: 1000})
	at := put(t, o.Log, "aa", "bb", "cc", "d1", "ee")
	require.Equal(t, []string{"d1", "ee"}, replay(t, o.Log, at[3]))
	part := make([]byte, 1)
	require.NoError(t, o.ReadPart(at[3], 1, part))
	require.Equal(t, "1", string(part))

	require.NoError(t, o.DropBefore(at[3]))
	require.Equal(t, []string{"cc", "d1", "ee"}, replay(t, o.Log, 0))
	_, err := o.Read(at[0])
	require.ErrorIs(t, err, disklog.ErrGone)
	require.Error(t, o.Drop(at[4].Segment()))
}

func TestAFailedLogStaysFailed(t *testing.T) {
	for _, fault := range []func(errorfs.Op) error{
		sim.Failing(errorfs.OpFileWriteAt, syscall.EIO), sim.Failing(errorfs.OpFileSyncData, syscall.ENOSPC),
	} {
		w, n, o := startOwner(t, 1, disklog.Options{})
		put(t, o.Log, "kept")
		n.DiskFault = fault
		o.writer.Append([]byte("lost"), func(disklog.Position) { t.Error("called durable") })
		w.Run(time.Second)
		require.ErrorContains(t, n.Err, "has failed")
		n.DiskFault = nil
		_, err := o.Append([]byte("later"))
		require.Error(t, err)
		require.NotErrorIs(t, err, disklog.ErrFull)
		require.Error(t, o.Sync())
	}
}

func TestWriterWaitsOutAFullDiskAndKeepsOrder(t *testing.T) {
	w, n, o := startOwner(t, 1, disklog.Options{})
	n.DiskFault = sim.Failing(errorfs.OpFileWriteAt, syscall.ENOSPC)
	var told []string
	for _, record := range []string{"a", "bb", "ccc"} {
		o.writer.Append([]byte(record), func(at disklog.Position) {
			durable, err := disklog.Open(n.Backup().FS, dir, disklog.Options{})
			require.NoError(t, err)
			got, err := durable.Read(at)
			require.NoError(t, err)
			told = append(told, string(got))
		})
		o.writer.Barrier(func() { told = append(told, "|") })
	}
	w.Run(time.Second)
	require.True(t, o.writer.Full())
	require.Empty(t, told)
	require.Equal(t, 6, o.writer.PendingBytes())

	n.DiskFault = nil
	w.Run(time.Second)
	require.Equal(t, []string{"a", "|", "bb", "|", "ccc", "|"}, told)
	require.False(t, o.writer.Full())
	require.Zero(t, o.writer.PendingBytes())
}

func TestASlowDiskGetsLargerGroupsAndNoQueue(t *testing.T) {
	const count, syncTime = 1000, 10 * time.Millisecond // at most, and half of that on average
	w, n, o := startOwner(t, 1, disklog.Options{ZeroAhead: 8192})
	n.WorkTime = syncTime
	var waits []time.Duration
	for range count {
		began := w.Elapsed()
		n.Do(func() {
			o.writer.Append([]byte("record"), func(disklog.Position) { waits = append(waits, w.Elapsed()-began) })
		})
		w.Run(time.Millisecond)
	}
	w.Run(2 * syncTime)
	require.Len(t, waits, count)
	require.LessOrEqual(t, slices.Max(waits), 2*syncTime)
	require.Less(t, o.writer.Syncs(), count/4)
}

func TestReadsRunBesideAppendsOnARealDisk(t *testing.T) {
	l, err := disklog.Open(vfs.Default, t.TempDir(), disklog.Options{SegmentBytes: 1})
	require.NoError(t, err)
	var readers sync.WaitGroup
	for i := range 80 { // more segments than stay open
		record := slices.Repeat([]byte{byte(i)}, 100)
		at, err := l.Append(record)
		require.NoError(t, err)
		readers.Go(func() {
			for range 50 {
				if got, err := l.Read(at); err != nil || !bytes.Equal(got, record) {
					t.Errorf("record %d: %v", i, err)
				}
			}
		})
	}
	readers.Wait()
	require.Len(t, replay(t, l, 0), 80)
	require.NoError(t, l.Close())
}

func TestWriteFileIsDurableAndChecked(t *testing.T) {
	_, n, _ := startOwner(t, 1, disklog.Options{})
	const path = sim.Dir + "/small"
	_, err := disklog.ReadFile(n.Disk.FS, path)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, disklog.WriteFile(n.Disk.FS, path, []byte("old")))
	require.NoError(t, disklog.WriteFile(n.Disk.FS, path, []byte("new")))
	n.Crash()
	got, err := disklog.ReadFile(n.Disk.FS, path)
	require.NoError(t, err)
	require.Equal(t, "new", string(got))
	n.Disk.WriteFile(path, []byte{9})
	_, err = disklog.ReadFile(n.Disk.FS, path)
	require.ErrorIs(t, err, disklog.ErrCorrupt)
}
