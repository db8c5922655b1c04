package executor_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestLostSegmentsAreReplacedOnADiskThatIsDownToItsReserve(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 22, 1)
	first := w.load(300*time.Millisecond, 2)[0]
	w.Run(time.Minute)
	n := w.executor(1, 0)
	require.NoError(t, n.Core.Close())
	n.Kill()
	require.NoError(t, n.Disk.FS.RemoveAll(sim.Dir+"/history-index"))
	n.Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 1 << 30})
	require.NoError(t, n.Start())
	w.Run(20 * time.Second)
	require.Positive(t, w.metric(n, "history_missing_slots"), "half of the reserve is left to checkpoints")
	n.Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 250 << 20, TotalBytes: 1 << 30})
	w.awaitHistory(n)
	w.requireTold(n, first)
}

// longHistory returns an executor whose history takes three exports, since each is cut to one record.
func (w *world) longHistory() *sim.Node {
	for range 3 {
		w.submit(0, w.pay(1))
		w.Run(100 * time.Millisecond)
	}
	w.Run(15 * time.Second)
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if records, ok := m.(*wire.Records); ok && len(records.Data) > 0 {
			_, rest, err := history.DecodeRecord(records.Data)
			require.NoError(w.t, err)
			cut := *records
			cut.Data = cut.Data[:len(cut.Data)-len(rest)]
			return &cut
		}
		return m
	}
	return w.executor(1, 0)
}

// fillsUp leaves an executor's disk so much room from the moment that a peer first sends it records.
func (w *world) fillsUp(n *sim.Node, free uint64) {
	cut := w.Filter
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Records); ok {
			n.Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: free, TotalBytes: 1 << 30})
		}
		return cut(from, to, m)
	}
}

func TestABackfillStopsAtTheReserve(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 22, 1)
	n := w.longHistory()
	w.loseHistory(n)
	w.fillsUp(n, 250<<20)
	w.Run(10 * time.Second)
	require.Positive(t, w.metric(n, "history_missing_slots"))
	w.Filter = nil
	n.Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 500 << 20, TotalBytes: 1 << 30})
	w.awaitHistory(n)
}

// loseIndexOnAFullDisk returns an executor with less room than filling a gap may borrow, and whether its lost segment is there.
func (w *world) loseIndexOnAFullDisk() (n *sim.Node, kept func() bool) {
	n = w.longHistory()
	require.NoError(w.t, n.Core.Close())
	n.Kill()
	require.NoError(w.t, n.Disk.FS.RemoveAll(sim.Dir+"/history-index"))
	files := n.Disk.Files()
	lost := files[slices.IndexFunc(files, func(path string) bool { return strings.Contains(path, "/history/0") })]
	require.NoError(w.t, n.Start())
	w.fillsUp(n, 127<<20)
	return n, func() bool { return slices.Contains(n.Disk.Files(), lost) }
}

func TestLostSegmentsThatAreLargerThanTheRoomAreReplaced(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 22, 1)
	n, kept := w.loseIndexOnAFullDisk()
	require.True(t, w.RunUntil(time.Minute, func() bool { return !kept() }))
	require.Positive(t, w.metric(n, "history_missing_slots"))
	w.Filter = nil
	n.Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 500 << 20, TotalBytes: 1 << 30}) // what the segment took
	w.awaitHistory(n)
	w.requireSameRoots(1)
}

func TestLostSegmentsStayUntilThePeersHaveShownAllTheirRecords(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*wire.Records){
		"they lack the oldest":   func(m *wire.Records) { m.Data = nil },
		"the oldest is not true": func(m *wire.Records) { m.Data = slices.Clone(m.Data); m.Data[len(m.Data)-1] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 22, 1)
			_, kept := w.loseIndexOnAFullDisk()
			pass, spoilt := w.Filter, 0
			w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
				m = pass(from, to, m)
				if records, ok := m.(*wire.Records); ok && len(records.Data) > 0 {
					if r, _, _ := history.DecodeRecord(records.Data); r.Before.Time == 0 {
						spoil(records)
						spoilt++
					}
				}
				return m
			}
			w.Run(time.Minute)
			require.Positive(t, spoilt)
			require.True(t, kept())
			w.Filter = pass
			require.True(t, w.RunUntil(20*time.Second, func() bool { return !kept() }))
		})
	}
}

func TestAStoreThatWasSetAsideMakesRoomForTheNewOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 1)
	n := w.executor(1, 2)
	w.load(200*time.Millisecond, 5)
	w.Run(15 * time.Second)
	n.Kill()
	for _, path := range n.Disk.Files() {
		if strings.Contains(path, "/chain/") {
			n.Disk.WriteFile(path, []byte("rotten"))
		}
	}
	aside := func() bool { _, err := n.Disk.FS.Stat(sim.Dir + "/chain-aside"); return err == nil }
	require.NoError(t, n.Start())
	require.True(t, w.RunUntil(time.Second, aside))
	noRoom := failingIn("chain", errorfs.OpFileWrite, syscall.ENOSPC)
	n.DiskFault = func(op errorfs.Op) error {
		if err := noRoom(op); err != nil && aside() {
			return err
		}
		return nil
	}
	w.load(200*time.Millisecond, 5)
	w.Run(30 * time.Second)
	require.Positive(t, w.metric(n, "writes_failed_total"))
	require.Positive(t, w.metric(n, "saved_slot"))
	w.requireSameRoots(1)
}
