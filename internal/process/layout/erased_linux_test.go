package layout

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"harborline.example/harborline/internal/base/sig"
)

// Reading freed blocks takes root, so this goes by the node's own word, with the test's file system listed as such a one.
func TestAKeyIsOverwrittenAndSaidToRemainOnAFileSystemThatCopiesOnWrite(t *testing.T) {
	dir := t.TempDir()
	var info unix.Statfs_t
	require.NoError(t, unix.Statfs(dir, &info))
	defer func(known map[uint32]string) { outOfPlace = known }(outOfPlace)
	outOfPlace = map[uint32]string{uint32(info.Type): "this"}
	require.NoError(t, WriteKey(filepath.Join(dir, keyFile), sig.GenerateKey()))
	require.ErrorIs(t, EraseKey(dir), ErrKeyMayRemain)
	left, err := os.ReadFile(filepath.Join(dir, keyFile))
	require.NoError(t, err)
	require.Contains(t, string(left), erasedKey)
}
