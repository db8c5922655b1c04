package kv_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/kv"
)

func TestASlateNeedsNoCloseAndOutlivesAFault(t *testing.T) {
	path := filepath.Join(t.TempDir(), "slate")
	first, content, err := kv.OpenSlate(vfs.Default, path, 3)
	require.NoError(t, err)
	require.Equal(t, []byte{0, 0, 0}, content)
	require.NoError(t, first.Write([]byte("abc")))
	second, content, err := kv.OpenSlate(vfs.Default, path, 3)
	require.NoError(t, err)
	require.Equal(t, "abc", string(content))
	require.NoError(t, second.Close())

	require.NoError(t, os.Truncate(path, 0))
	require.NoError(t, first.Write([]byte("def")))
	content, err = os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "def", string(content))
	require.NoError(t, first.Close())
}

func TestASlateReportsAWriteThatFails(t *testing.T) {
	path, full := filepath.Join(t.TempDir(), "slate"), false
	slate, _, err := kv.OpenSlate(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full && op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	})), path, 3)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, 0)) // so that the mapping faults
	full = true
	require.ErrorIs(t, slate.Write([]byte("abc")), syscall.ENOSPC)
	require.NoError(t, slate.Close())
}
