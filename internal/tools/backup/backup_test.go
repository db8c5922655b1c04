package backup_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/backup"
)

// folders is a network that never runs, in which each sequencer has a file of data, and the name for its backup.
type folders struct {
	*testing.T
	net, backup string
}

func newFolders(t *testing.T) *folders {
	f := &folders{t, filepath.Join(t.TempDir(), "net"), filepath.Join(t.TempDir(), "backup")}
	_, err := layout.Create(f.net, topology(t))
	require.NoError(t, err)
	for i := range 4 {
		name := fmt.Sprint("sequencer-", i)
		f.write(f.node(name, "data", "file"), name)
	}
	return f
}

func (f *folders) node(path ...string) string {
	return filepath.Join(f.net, "nodes", filepath.Join(path...))
}

func (f *folders) copy(path ...string) string {
	return filepath.Join(f.backup, "nodes", filepath.Join(path...))
}

func (f *folders) write(path, text string) {
	require.NoError(f, os.WriteFile(path, []byte(text), 0o600))
}

func (f *folders) text(path string) string {
	text, err := os.ReadFile(path)
	require.NoError(f, err)
	return string(text)
}

func (f *folders) take() {
	_, err := backup.Take(f.Context(), f.net, f.backup)
	require.NoError(f, err)
}

func (f *folders) restore(from, to string) (survived []string, _ error) {
	err := backup.Restore(f.Context(), from, to, backup.Options{Real: true, Done: func(r backup.Restored) {
		if r.Survived {
			survived = append(survived, r.Node)
		}
	}})
	return survived, err
}

func TestARestoreReplacesNothingThatHasSurvived(t *testing.T) {
	f := newFolders(t)
	f.take()
	f.write(f.node("sequencer-0", "data", "file"), "newer")
	settings := f.text(f.node("sequencer-1", "node.toml")) + "# newer\n"
	f.write(f.node("sequencer-1", "node.toml"), settings)
	require.NoError(t, os.RemoveAll(f.node("sequencer-1", "data")))
	require.NoError(t, os.RemoveAll(f.node("sequencer-2")))

	survived, err := f.restore(f.backup, f.net)
	require.NoError(t, err)
	require.Equal(t, []string{"sequencer:0", "sequencer:3"}, survived)
	require.Equal(t, "newer", f.text(f.node("sequencer-0", "data", "file")))
	require.NoFileExists(t, f.node("sequencer-0", "data", node.BackupMark))
	require.Equal(t, settings, f.text(f.node("sequencer-1", "node.toml")))
	for _, name := range []string{"sequencer-1", "sequencer-2"} {
		require.Equal(t, name, f.text(f.node(name, "data", "file")))
		require.FileExists(t, f.node(name, "data", node.BackupMark))
		require.FileExists(t, f.copy(name, "data", node.BackupMark), "a plain copy of the backup is marked too")
		require.NoFileExists(t, f.node(name, "data", node.NewDiskMark))
		opened, err := layout.Open(f.node(name))
		require.NoError(t, err)
		require.NoError(t, opened.Close())
	}
}

func TestANodeDoesNotStartFromADamagedBackupAndTheRestoreCanBeRunAgain(t *testing.T) {
	f := newFolders(t)
	f.take()
	require.NoError(t, os.RemoveAll(f.net))
	path := f.copy("sequencer-2", "data", "file")
	for _, harm := range []func(){func() { f.write(path, "sequencer-3") }, func() { require.NoError(t, os.Remove(path)) }} {
		harm()
		_, err := backup.Check(t.Context(), f.backup)
		require.ErrorIs(t, err, backup.ErrDamaged)
		_, err = f.restore(f.backup, f.net)
		require.ErrorIs(t, err, backup.ErrDamaged)
		require.ErrorContains(t, err, path)
		_, err = layout.Open(f.node("sequencer-2"))
		require.ErrorContains(t, err, `run "harborline restore" again`)
	}
	f.write(path, "sequencer-2")
	nodes, err := backup.Check(t.Context(), f.backup)
	require.NoError(t, err)
	require.Len(t, nodes, 12)
	_, err = f.restore(f.backup, f.net)
	require.NoError(t, err)
	require.Equal(t, "sequencer-2", f.text(f.node("sequencer-2", "data", "file")))
}

func TestMistakenFoldersAreRefused(t *testing.T) {
	f, other := newFolders(t), newFolders(t)
	f.take()
	for want, c := range map[string][2]string{
		"exists already":           {f.net, f.backup},
		"lies in the other":        {f.net, filepath.Join(f.net, "backup")},
		"not the folder of a node": {f.node("sequencer-0", "data"), other.backup},
	} {
		_, err := backup.Take(t.Context(), c[0], c[1])
		require.ErrorContains(t, err, want)
	}
	require.NoError(t, os.RemoveAll(f.node("sequencer-1", "data")))
	running, err := layout.Open(f.node("storage-0"))
	require.NoError(t, err)
	defer running.Close()
	for want, c := range map[string][2]string{
		"another network":           {f.backup, other.net},
		"is not a backup":           {other.net, f.net},
		"the folder of sequencer:1": {f.copy("sequencer-0"), f.node("sequencer-1")},
		"is one node's folder":      {f.backup, f.node("sequencer-1")},
		"is a network's folder":     {f.copy("sequencer-1"), f.net},
		"in use by another process": {f.copy("storage-0"), f.node("storage-0")},
	} {
		_, err := f.restore(c[0], c[1])
		require.ErrorContains(t, err, want)
	}
}

func TestABackupThatIsCutShortLeavesNothing(t *testing.T) {
	f := newFolders(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := backup.Take(ctx, f.net, f.backup)
	require.ErrorIs(t, err, context.Canceled)
	left, err := os.ReadDir(filepath.Dir(f.backup))
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestTheCopyOfABusyLogHasNoGapOrDamage(t *testing.T) {
	f := newFolders(t)
	options := disklog.Options{SegmentBytes: 512 << 10, ZeroAhead: 256 << 10}
	log, err := disklog.Open(durable.OS, f.node("storage-0", "data", "log"), options)
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	var synced atomic.Int64
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop()
	writing.Go(func() {
		for ctx.Err() == nil {
			at, err := log.Append(strconv.AppendInt(nil, synced.Load()+1, 10))
			assert.NoError(t, err)
			assert.NoError(t, log.Sync())
			synced.Add(1)
			assert.NoError(t, log.DropBefore((max(at.Segment(), 3) - 3).Start()))
		}
		assert.NoError(t, log.Close())
	})
	for round := 0; round < 40 || synced.Load() < 1000; round++ {
		before, to := synced.Load(), fmt.Sprint(f.backup, round)
		_, err := backup.Take(t.Context(), f.node("storage-0"), to)
		require.NoError(t, err)
		copied, err := disklog.Open(durable.OS, filepath.Join(to, "data", "log"), options)
		require.NoError(t, err)
		var last int64
		require.NoError(t, copied.Replay(0, func(e disklog.Entry) bool {
			require.NoError(t, e.Damage)
			number, _ := strconv.ParseInt(string(e.Data), 10, 64)
			require.True(t, last == 0 || number == last+1, "%d follows %d", number, last)
			last = number
			return true
		}))
		require.GreaterOrEqual(t, last, before)
		require.NoError(t, copied.Close())
		require.NoError(t, os.RemoveAll(to))
	}
}

func TestABackupLeavesOutOnlyWhatBelongsToTheDisk(t *testing.T) {
	f := newFolders(t)
	var kept []string
	for _, name := range []string{"lock", layout.LogFile, node.NewDiskMark, node.RenouncedFile, "whole", "backup.json"} {
		for _, parent := range []string{"chains", "nodes/sequencer-0/seats", "nodes/sequencer-0/data/seats"} {
			kept = append(kept, filepath.Join(parent, name, "file"))
			require.NoError(t, os.MkdirAll(filepath.Join(f.net, parent, name), 0o700))
			f.write(filepath.Join(f.net, parent, name, "file"), name)
		}
	}
	left := []string{"lock", layout.LogFile, "data/" + node.NewDiskMark, "data/" + node.RenouncedFile}
	for _, name := range left {
		f.write(f.node("sequencer-0", name), "")
	}
	f.take()
	for _, name := range kept {
		require.FileExists(t, filepath.Join(f.backup, name))
	}
	for _, name := range left {
		require.NoFileExists(t, f.copy("sequencer-0", name))
	}
}

func TestNoRunningNodeKeepsTheOthersFromBeingRestored(t *testing.T) {
	f := newFolders(t)
	f.take()
	restoreBeside := func(name string) error {
		running, err := layout.Open(f.node(name))
		require.NoError(t, err)
		defer running.Close()
		require.NoError(t, os.RemoveAll(f.node(name, "data")))
		require.NoError(t, os.RemoveAll(f.node("sequencer-2", "data")))
		_, err = f.restore(f.backup, f.net)
		require.FileExists(t, f.node("sequencer-2", "data", "file"))
		return err
	}
	require.NoError(t, restoreBeside("gateway-0"))
	require.ErrorContains(t, restoreBeside("sequencer-0"), "in use by another process")
}

func TestOnlyTheFolderOfAnUnusedKeyCountsAsOlderThanAPlanFromBeforeItsRestore(t *testing.T) {
	f := newFolders(t)
	f.take()
	planned := time.Now().Add(-time.Minute)
	made := planned.Add(-time.Minute)
	successor := func() string {
		dir := t.TempDir()
		_, err := layout.CreateNode(dir, layout.NewNode{Address: "127.0.0.1:7500"})
		require.NoError(t, err)
		return dir
	}
	awaited := func(dir string, hasRun bool) bool {
		mark := filepath.Join(layout.DataDir(dir), node.NewDiskMark)
		require.NoError(t, os.Chtimes(mark, made, made))
		if hasRun {
			require.NoError(t, os.Remove(mark))
		}
		file := f.copy("sequencer-1", "data", "file")
		f.write(file, "rot")
		_, err := f.restore(f.copy("sequencer-1"), dir)
		require.ErrorIs(t, err, backup.ErrDamaged, "so it must be run again")
		f.write(file, "sequencer-1")
		_, err = f.restore(f.copy("sequencer-1"), dir)
		require.NoError(t, err)
		require.NoFileExists(t, mark)
		return node.RestoredBefore([]byte(f.text(filepath.Join(layout.DataDir(dir), node.BackupMark))), wire.TimeOf(planned))
	}
	require.True(t, awaited(successor(), false))
	require.False(t, awaited(successor(), true))
	require.NoError(t, os.Remove(f.node("sequencer-1", "data", "file")))
	require.False(t, awaited(f.node("sequencer-1"), false), "its key has a seat")
}

func TestABackupOfAnUnfinishedRestoreIsNotRestored(t *testing.T) {
	f := newFolders(t)
	f.write(f.node("sequencer-1", "data", layout.RestoringFile), "")
	f.take()
	_, err := f.restore(f.copy("sequencer-1"), t.TempDir())
	require.ErrorContains(t, err, "a restore that had not ended")
}
