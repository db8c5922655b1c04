package executor_test

import (
	"encoding/binary"
	"encoding/hex"
	"maps"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func failingIn(folder string, kind errorfs.OpKind, err error) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if op.Kind == kind && strings.Contains(op.Path, "/"+folder+"/") {
			return err
		}
		return nil
	}
}

// isolate leaves an executor with no peers and no storage, so that it can get nothing again.
func (w *world) isolate(n *sim.Node) {
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if to == n && (from.ID.Role == wire.RoleStorage || from.ID.Role == wire.RoleExecutor) {
			return nil
		}
		return m
	}
}

func TestAFailedSyncStopsAnExecutor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 1)
	n := w.executor(1, 2)
	n.DiskFault = failingIn("history", errorfs.OpFileSyncData, syscall.ENOSPC)
	w.load(200*time.Millisecond, 5)
	w.Run(15 * time.Second)
	require.ErrorContains(t, n.Err, "has failed")
	n.DiskFault = nil
	require.NoError(t, n.Start())
	w.requireSameRoots(1)
}

func TestAnExecutorSavesAgainAfterALackOfDescriptors(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 1)
	n := w.executor(1, 2)
	n.DiskFault = failingIn("history", errorfs.OpCreate, syscall.EMFILE)
	w.load(200*time.Millisecond, 5)
	w.Run(15 * time.Second)
	require.Zero(t, w.metric(n, "saved_slot"))
	require.True(t, n.Core.Ready())
	w.Run(time.Minute)
	require.False(t, n.Core.Ready())
	n.DiskFault = nil
	w.Run(5 * time.Second)
	require.True(t, n.Core.Ready())
	require.Positive(t, w.metric(n, "saved_slot"))
}

func TestAPassingErrorCostsNoCheckpoint(t *testing.T) {
	t.Parallel()
	for _, fault := range []syscall.Errno{syscall.EMFILE, syscall.EACCES, syscall.EIO} {
		w := newWorld(t, 7, 1)
		n := w.executor(1, 2)
		first := w.load(200*time.Millisecond, 5)[0]
		w.Run(15 * time.Second)
		n.Kill()
		w.isolate(n)
		n.DiskFault = failingIn("chain", errorfs.OpOpen, fault)
		require.NoError(t, n.Start())
		w.Run(time.Second)
		if fault != syscall.EIO {
			require.ErrorIs(t, n.Err, fault)
		}
		n.Kill()
		n.DiskFault = nil
		require.NoError(t, n.Start())
		require.True(t, w.RunUntil(5*time.Second, n.Core.Ready), "%v", fault)
		w.requireTold(n, first)
	}
}

func TestHistoryComesBackFromAnExecutorsOwnSegments(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*world, *sim.Node, *sim.Archive){
		"a lost index": func(w *world, n *sim.Node, _ *sim.Archive) {
			n.Kill()
			require.NoError(w.t, n.Disk.FS.RemoveAll(sim.Dir+"/history-index"))
			require.NoError(w.t, n.Start())
		},
		"an archive that is empty for a while": func(w *world, n *sim.Node, archive *sim.Archive) {
			files := maps.Clone(archive.Files)
			clear(archive.Files)
			w.Run(30 * time.Second)
			require.Positive(w.t, w.metric(n, "history_missing_slots"))
			maps.Copy(archive.Files, files)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 24, 1)
			n, archive := w.executor(1, 0), sim.NewArchive()
			n.Kill()
			n.Archiving = node.Archiving{Archive: archive, SegmentBytes: 4096}
			require.NoError(t, n.Start())
			var all []*wire.Submission
			for range 3 {
				all = append(all, w.load(300*time.Millisecond, 5)...)
				w.Run(15 * time.Second)
			}
			require.NotEmpty(t, archive.Files)
			w.isolate(n)
			harm(w, n, archive)
			w.awaitHistory(n)
			w.requireTold(n, all[0])
			w.requireTold(n, all[len(all)-1])
		})
	}
}

func TestAReplayThatFoundNoRoomIsSoonTriedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 22, 1)
	first := w.load(300*time.Millisecond, 2)[0]
	w.Run(time.Minute)
	n := w.executor(1, 0)
	w.executor(1, 1).Kill()
	w.executor(1, 2).Kill()
	failed := false
	n.DiskFault = func(op errorfs.Op) error {
		if op.Kind != errorfs.OpMkdirAll || !strings.HasSuffix(op.Path, "/replay") {
			return nil
		}
		failed = true
		return syscall.ENOSPC
	}
	w.loseHistory(n)
	require.True(t, w.RunUntil(2*time.Minute, func() bool { return failed }))
	n.DiskFault = nil
	w.awaitHistory(n)
	w.requireTold(n, first)
}

// A file system that copies on write needs room even to write over a file.
func TestAnExecutorGoesOnWhileItsJournalFindsNoRoom(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 1)
	n := w.executor(1, 2)
	w.load(200*time.Millisecond, 5)
	n.DiskFault = sim.Failing(errorfs.OpFileWriteAt, syscall.ENOSPC)
	for range 2 {
		w.load(200*time.Millisecond, 5)
		w.requireSameRoots(1)
		require.Equal(t, []wire.Slot{w.log.lastSlice[1]}, notesInNames(t, n))
		require.NoError(t, n.Err)
		n.Kill()
		require.NoError(t, n.Start())
	}
	n.DiskFault = nil
	w.load(200*time.Millisecond, 5)
	w.requireSameRoots(1)
	require.Contains(t, n.Disk.Files(), sim.Dir+"/answered")
}

// notesInNames returns the slot that each journal has in its name. None may be without one.
func notesInNames(t *testing.T, n *sim.Node) (slots []wire.Slot) {
	for _, path := range n.Disk.Files() {
		if text, ok := strings.CutPrefix(path, sim.Dir+"/answered"); ok {
			note, err := hex.DecodeString(strings.TrimPrefix(text, "."))
			require.NoError(t, err)
			require.Len(t, note, 1+8+32+56, path)
			slots = append(slots, wire.Slot(binary.BigEndian.Uint64(note[1:])))
		}
	}
	return slots
}
