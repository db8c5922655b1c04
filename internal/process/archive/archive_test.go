package archive_test

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/archive"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

func open(ctx context.Context, t *testing.T, s archive.Settings) node.Archive {
	a, err := s.Open(ctx, t.TempDir(), wire.NodeID{}, func(wire.NodeID) string { return "net/storage-0" })
	require.NoError(t, err)
	return a.Archive
}

func section(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

func keepsItsContract(t *testing.T, a node.Archive) {
	data := make([]byte, 9<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	require.NoError(t, a.Put("log/1", section([]byte("a first try"))))
	require.NoError(t, a.Put("log/1", section(data)))
	for _, span := range [][2]int{{0, len(data)}, {5, 1}, {len(data) - 3, 10}, {len(data), 10}} {
		got, err := a.Get("log/1", int64(span[0]), span[1])
		require.NoError(t, err)
		require.True(t, bytes.Equal(data[span[0]:min(span[0]+span[1], len(data))], got), "%v", span)
	}
	_, err := a.Get("log/2", 0, 1)
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, a.Put("log/20", section([]byte("x"))))
	for prefix, want := range map[string]int{"log/1": 1, "log/3": 0, "other/1": 0} {
		files, err := a.List(prefix)
		require.NoError(t, err)
		require.Len(t, files, want)
		for _, file := range files {
			require.Equal(t, node.ArchivedFile{Name: "1", Size: int64(len(data)), Stored: file.Stored}, file)
			require.False(t, file.Stored.IsZero())
		}
	}
}

// isOutOfReach requires that an archive fails without saying that a file is missing.
func isOutOfReach(t *testing.T, a node.Archive) {
	_, err := a.Get("log/1", 0, 1)
	require.Error(t, err)
	require.NotErrorIs(t, err, fs.ErrNotExist)
	require.Error(t, a.Put("log/3", section([]byte("x"))))
	_, err = a.List("log/1")
	require.Error(t, err)
}

func TestFolder(t *testing.T) {
	dir := t.TempDir()
	keepsItsContract(t, open(t.Context(), t, archive.Settings{Folder: dir}))
	isOutOfReach(t, open(t.Context(), t, archive.Settings{Folder: filepath.Join(dir, "not mounted")}))
}

func TestBucket(t *testing.T) {
	t.Parallel()
	s, server := archive.StartServer(t, localnettest.Ports(t))
	keepsItsContract(t, open(t.Context(), t, s))

	wrongKey := s
	wrongKey.Credentials = filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(wrongKey.Credentials, []byte("test-id:wrong"), 0o600))
	isOutOfReach(t, open(t.Context(), t, wrongKey))

	localnettest.Freeze(t, server.Pid)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	isOutOfReach(t, open(ctx, t, s))
}

func TestWrongSettingsAreNamed(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "empty"), nil, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "public"), []byte("a:b"), 0o600))
	require.NoError(t, os.Chmod(filepath.Join(dir, "public"), 0o644))
	const at = "http://127.0.0.1:1"
	for want, s := range map[string]archive.Settings{
		"either folder":       {},
		"set either":          {Folder: dir, Bucket: "b"},
		"archive.folder":      {Folder: "relative"},
		"archive.endpoint":    {Bucket: "b", Credentials: "public"},
		"archive.bucket":      {Endpoint: at},
		"archive.credentials": {Endpoint: at, Bucket: "b"},
		"chmod 600":           {Endpoint: at, Bucket: "b", Credentials: "public"},
		"must hold":           {Endpoint: at, Bucket: "b", Credentials: "empty"},
		"archive.keep":        {Folder: dir, Keep: "9999999999TiB"},
		"archive.scrub":       {Folder: dir, Scrub: "0"},
		"archive.segment":     {Folder: dir, Segment: "2GiB"},
	} {
		_, err := s.Open(t.Context(), dir, wire.NodeID{}, nil)
		require.ErrorContains(t, err, want)
	}
}
