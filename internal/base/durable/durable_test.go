package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func text(content string, failure error) func(vfs.File) error {
	return func(file vfs.File) error {
		_, err := io.WriteString(file, content)
		return errors.Join(err, failure)
	}
}

func afterPowerCut(t *testing.T, fs *vfs.MemFS, path string) string {
	file, err := fs.CrashClone(vfs.CrashCloneCfg{}).Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return string(content)
}

func TestAFileInNewFoldersSurvivesAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	require.NoError(t, fs.MkdirAll("node", 0o700)) // by a process that died before its sync
	require.NoError(t, MkdirAll(fs, "node/data/votes/", 0o700))
	const path = "node/data/votes/last"
	require.NoError(t, Replace(fs, path, text("one", nil)))
	require.Equal(t, "one", afterPowerCut(t, fs, path))

	require.ErrorIs(t, Replace(fs, path, text("half", io.ErrShortWrite)), io.ErrShortWrite)
	require.Equal(t, "one", afterPowerCut(t, fs, path))
	names, err := fs.List("node/data/votes")
	require.NoError(t, err)
	require.Equal(t, []string{"last"}, names, "no draft is left")
}

func TestOnlyWriteFileReplaces(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, CreateFile(path, []byte("one"), 0o644))
	require.NoError(t, WriteFile(path, []byte("two"), 0o600))
	require.ErrorIs(t, CreateFile(path, []byte("three"), 0o644), os.ErrExist)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "two", string(content))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
}

// A process that is killed leaves what a watcher could see at that moment.
func TestANewFileHasItsNameOnlyOnceItIsWhole(t *testing.T) {
	dir, data := t.TempDir(), make([]byte, 8<<20)
	path, ended := filepath.Join(dir, "key"), make(chan error, 1)
	go func() { ended <- CreateFile(path, data, 0o600) }()
	for len(ended) == 0 {
		if info, err := os.Stat(path); err == nil {
			require.EqualValues(t, len(data), info.Size())
		}
	}
	require.NoError(t, <-ended)
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Len(t, left, 1)
}
