package disklog

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec/codectest"
)

// FuzzSegment replaces a segment's bytes, and has the log recover and replay it.
func FuzzSegment(f *testing.F) {
	fs := vfs.NewMem()
	log, err := Open(fs, "log", Options{})
	require.NoError(f, err)
	_, err = log.Append([]byte("first"), []byte("second"))
	require.NoError(f, err)
	require.NoError(f, log.Close())
	names, err := fs.List("log")
	require.NoError(f, err)
	path := fs.PathJoin("log", names[0])
	file, err := fs.Open(path)
	require.NoError(f, err)
	seed, err := io.ReadAll(file)
	require.NoError(f, err)

	codectest.Fuzz(f, func(t testing.TB, data []byte) {
		fs := vfs.NewMem()
		require.NoError(t, fs.MkdirAll("log", 0o700))
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(bytes.Clone(data))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		log, err := Open(fs, "log", Options{})
		require.NoError(t, err)
		defer log.Close()
		require.NoError(t, log.Replay(0, func(e Entry) bool {
			if read, _ := log.Read(e.At); e.Damage == nil {
				require.Equal(t, string(e.Data), string(read))
			}
			return true
		}))
	}, seed)
}
