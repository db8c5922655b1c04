package archive

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"harborline.example/harborline/internal/core/node"
)

func lockedOf(files []node.ArchivedFile) map[string]bool {
	locked := map[string]bool{}
	for _, file := range files {
		locked[file.Name] = file.Locked
	}
	return locked
}

func TestAFolderListsWhatItMayNotReadAsLocked(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "1"), []byte("x"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "2"), []byte("x"), 0o200))
	// Root may read anything, so this thread gives up its capabilities. It ends with the test.
	runtime.LockOSThread()
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]))
	files, err := folder(dir).list(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, map[string]bool{"1": false, "2": true}, lockedOf(files))
}

func TestABucketListsColdObjectsAsLocked(t *testing.T) {
	want := map[string]bool{"STANDARD": false, "GLACIER_IR": false, "GLACIER": true, "DEEP_ARCHIVE": true, "INTELLIGENT_TIERING": true}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		list := "<ListBucketResult>"
		for class := range want {
			list += "<Contents><Key>" + class + "</Key><Size>1</Size><StorageClass>" + class + "</StorageClass></Contents>"
		}
		_, _ = io.WriteString(w, list+"</ListBucketResult>")
	}))
	defer server.Close()
	b := newBucket(server.URL, "us-east-1", "b", someKey(t))
	files, err := b.list(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, want, lockedOf(files))
}
