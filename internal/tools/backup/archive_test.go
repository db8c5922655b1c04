package backup_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/backup"
)

func ignore(backup.Restored) {}

func TestARestoreRefusesAnArchiveThatIsNotAllThere(t *testing.T) {
	n := startNetwork(t)
	stop, from := n.load(), filepath.Join(t.TempDir(), "backup")
	n.awaitArchiving(4)
	n.run("backup", n.dir, from)
	n.Kill()
	stop()
	for _, lost := range n.Nodes {
		if role := lost.ID.Role; lost.ID.Index != 0 || (role != wire.RoleSequencer && role != wire.RoleStorage) {
			continue
		}
		archive, o := lost.Settings.Archive.Folder, backup.Options{Real: true, Done: ignore}
		restore := func() error {
			return backup.Restore(t.Context(), filepath.Join(from, "nodes", filepath.Base(lost.Dir)), lost.Dir, o)
		}
		require.NoError(t, os.RemoveAll(lost.DataDir()))
		require.NoError(t, os.Rename(archive, archive+".away"))
		require.NoError(t, os.Mkdir(archive, 0o700))
		require.ErrorIs(t, backup.RestoreFromArchive(t.Context(), n.Network.Name(lost.ID), lost.Dir, o), disklog.ErrHollow)
		require.ErrorIs(t, restore(), disklog.ErrHollow)
		require.Regexp(t, "lacks (segment|the stripe)|has nothing of this seat", restore())
		require.NoError(t, os.CopyFS(archive, os.DirFS(archive+".away")))
		require.NoError(t, restore())
	}
}

func TestADrillReadsItsArchiveAndNeverWritesThere(t *testing.T) {
	f, drill := newFolders(t), t.TempDir()
	settings := f.node("storage-0", "node.toml")
	f.write(settings, f.text(settings)+"\n[archive]\nfolder = '"+t.TempDir()+"'\n")
	f.take()
	require.NoError(t, backup.Restore(t.Context(), f.copy("storage-0"), drill, backup.Options{Drill: true, NoArchive: true, Done: ignore}))
	put := func(dir, name string) node.Archive {
		folder, err := layout.Read(dir)
		require.NoError(t, err)
		a, err := folder.Archiving(t.Context())
		require.NoError(t, err)
		require.NoError(t, a.Archive.Put("shards/0"+name, io.NewSectionReader(strings.NewReader(name), 0, 1)))
		return a.Archive
	}
	contents := func(a node.Archive) (all string) {
		files, err := a.List("shards/0")
		require.NoError(t, err)
		for _, file := range files {
			data, err := a.Get("shards/"+file.Name, 0, 1)
			require.NoError(t, err)
			all += string(data)
		}
		return all
	}
	actual, rehearsed := put(f.node("storage-0"), "a"), put(drill, "b")
	require.Equal(t, "a", contents(actual))
	require.Equal(t, "ab", contents(rehearsed))
}

func TestARealRestoreRefusesADrillsFolders(t *testing.T) {
	f, drill := newFolders(t), t.TempDir()
	f.take()
	require.NoError(t, backup.Restore(t.Context(), f.backup, drill, backup.Options{Drill: true, Done: ignore}))
	for _, part := range []string{".", "nodes/sequencer-0"} {
		_, err := f.restore(filepath.Join(f.backup, part), filepath.Join(drill, part))
		require.ErrorContains(t, err, "belongs to a drill")
	}

	ofDrill := filepath.Join(t.TempDir(), "backup")
	_, err := backup.Take(t.Context(), drill, ofDrill)
	require.NoError(t, err)
	err = backup.Restore(t.Context(), ofDrill, f.net, backup.Options{Done: ignore})
	require.ErrorContains(t, err, "belongs to the real network")
	_, err = f.restore(ofDrill, f.net)
	require.ErrorContains(t, err, "is the backup of a drill")

	for _, part := range []string{".", "nodes/sequencer-0"} {
		to := t.TempDir()
		_, err = f.restore(filepath.Join(ofDrill, part), to)
		require.ErrorContains(t, err, "is the backup of a drill")
		written, _ := filepath.Glob(filepath.Join(to, "*"))
		require.Empty(t, written)
		require.NoError(t, backup.Restore(t.Context(), filepath.Join(ofDrill, part), to, backup.Options{Drill: true, Done: ignore}))
	}
}
