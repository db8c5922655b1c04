package disklog

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSealingAVersion1SegmentWritesNoBlockThatHasRecords(t *testing.T) {
	disk, id := vfs.NewMem(), identity{salt: 7, version: 1}
	path, at := "log/"+fileName(1, id), Segment(1).Start()
	written := append(appendHeader(nil, id.salt, at, headerOf([]byte("old"), 0)), "old"...)
	written = append(appendHeader(written, id.salt, at.Next(3), headerOf(make([]byte, 9000), 0)), "torn"...)
	require.NoError(t, disk.MkdirAll("log", 0o700))
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(append([]byte(nil), written...))
	require.NoError(t, err)

	var records []string
	for _, record := range []string{"new", "newer"} {
		l, err := Open(disk, "log", Options{})
		require.NoError(t, err)
		_, err = l.Append([]byte(record))
		require.NoError(t, err)
		records = nil
		require.NoError(t, l.Replay(0, func(e Entry) bool {
			require.NoError(t, e.Damage)
			records = append(records, string(e.Data))
			return true
		}))
		require.NoError(t, l.Close())
	}
	require.Equal(t, []string{"old", "new", "newer"}, records)
	file, err = disk.Open(path)
	require.NoError(t, err)
	sealed, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Equal(t, written, sealed[:len(written)])
}
