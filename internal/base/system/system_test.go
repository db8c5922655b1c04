package system

import (
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPrivateFileIsSoFromItsCreation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	require.ErrorIs(t, CheckPrivate(path, 0o600), fs.ErrNotExist)
	file, err := Create(path, 0o600)
	require.NoError(t, err)
	require.NoError(t, CheckPrivate(path, 0o600))
	require.NoError(t, file.Close())
	_, err = Create(path, 0o600)
	require.ErrorIs(t, err, fs.ErrExist)
}
