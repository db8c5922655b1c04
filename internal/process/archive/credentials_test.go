package archive_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/archive"
)

func TestANewKeyIsUsedAtOnce(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, credential, _ := strings.Cut(r.Header.Get("Authorization"), "Credential=")
		_, _ = w.Write([]byte(credential[:3]))
	}))
	defer server.Close()
	file := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(file, []byte("old:secret"), 0o600))
	a := open(t.Context(), t, archive.Settings{Endpoint: server.URL, Bucket: "b", Credentials: file})
	for _, id := range []string{"old", "new"} {
		require.NoError(t, os.WriteFile(file, []byte(id+":secret"), 0o600))
		used, err := a.Get("log/1", 0, 3)
		require.NoError(t, err)
		require.Equal(t, id, string(used))
	}
	require.NoError(t, os.WriteFile(file, []byte("half"), 0o600))
	_, err := a.Get("log/1", 0, 3)
	require.ErrorContains(t, err, "must hold ACCESS_KEY_ID")
	require.NoError(t, os.Remove(file))
	_, err = a.Get("log/1", 0, 3)
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrNotExist, "that would say that the archive has lost the file")
}
