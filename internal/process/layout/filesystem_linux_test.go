package layout

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Mounting such a file system takes root, so the test's own is listed as one.
func TestErasingAKeySaysWhereItsBlocksMayRemain(t *testing.T) {
	dir := t.TempDir()
	var info unix.Statfs_t
	require.NoError(t, unix.Statfs(dir, &info))
	defer func(known map[uint32]string) { outOfPlace = known }(outOfPlace)
	for want, listed := range map[error]map[uint32]string{nil: nil, ErrKeyMayRemain: {uint32(info.Type): "this"}} {
		outOfPlace = listed
		require.NoError(t, WriteKey(filepath.Join(dir, keyFile), sig.GenerateKey()))
		require.ErrorIs(t, EraseKey(dir), want)
		_, err := ReadKey(filepath.Join(dir, keyFile))
		require.ErrorIs(t, err, wire.ErrRetired)
	}
}
