package kv_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/kv"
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
