package layout_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/layout"
)

// mount moves a node's files to where Kubernetes would have them: behind two links, in a folder whose name changes with them.
func mount(t *testing.T, folder string) string {
	mounted := t.TempDir()
	files, err := layout.GivenFiles(folder)
	require.NoError(t, err)
	require.NoError(t, os.Rename(folder, filepath.Join(mounted, "..1")))
	require.NoError(t, os.Symlink("..1", filepath.Join(mounted, "..data")))
	for _, name := range files {
		require.NoError(t, os.Symlink(filepath.Join("..data", name), filepath.Join(mounted, name)))
	}
	return mounted
}

func TestANodeRunsFromMountedFiles(t *testing.T) {
	nodes, _, err := create(t, topology)
	require.NoError(t, err)
	mounted, volume := mount(t, filepath.Join(nodes, "sequencer-0")), filepath.Join(t.TempDir(), "node")
	require.NoError(t, os.WriteFile(filepath.Join(mounted, "registry"), []byte("given"), 0o600))
	require.NoError(t, layout.LinkFiles(volume, mounted))
	require.False(t, layout.IsNew(volume), "an empty volume may be a lost one")
	folder, err := layout.Open(volume)
	require.NoError(t, err)
	require.NoError(t, folder.Close())

	require.NoError(t, os.Remove(filepath.Join(volume, "registry")))
	require.NoError(t, os.WriteFile(filepath.Join(volume, "registry"), []byte("learnt"), 0o600))
	moved := filepath.Join(t.TempDir(), "files")
	require.NoError(t, os.Rename(mounted, moved))
	require.NoError(t, layout.LinkFiles(volume, moved))
	_, err = layout.Read(volume)
	require.NoError(t, err)
	registry, err := os.ReadFile(filepath.Join(volume, "registry"))
	require.NoError(t, err)
	require.Equal(t, "learnt", string(registry))
}

func TestOnlyRootCanLetAGroupReadAKey(t *testing.T) {
	nodes, _, err := create(t, topology)
	require.NoError(t, err)
	key := filepath.Join(nodes, "sequencer-0", "node.key")
	for _, mode := range []os.FileMode{0o644, 0o604, 0o620, 0o650} { // the first is a Secret's default
		require.NoError(t, os.Chmod(key, mode))
		_, err = layout.ReadKey(key)
		require.ErrorContains(t, err, "chmod 600", "mode %o", mode)
	}
	require.NoError(t, os.Chmod(key, 0o440))
	if os.Geteuid() == 0 {
		_, err = layout.ReadKey(key)
		require.NoError(t, err)
		require.NoError(t, os.Chown(key, 1000, 1000))
	}
	_, err = layout.ReadKey(key)
	require.ErrorContains(t, err, "chmod 600")
}

func TestOnlyAFolderWithoutDataCanBeMarkedAsNew(t *testing.T) {
	volume := filepath.Join(t.TempDir(), "node")
	require.NoError(t, layout.MarkNew(volume))
	require.True(t, layout.IsNew(volume))
	require.NoError(t, layout.UnmarkNew(volume))
	require.NoError(t, os.WriteFile(filepath.Join(layout.DataDir(volume), "journal"), nil, 0o600))
	require.ErrorContains(t, layout.MarkNew(volume), "has a node's data")
	require.False(t, layout.IsNew(volume))
}
