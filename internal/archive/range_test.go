package archive

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWholeObjectIsNotTakenForARange(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "the whole segment")
	}))
	defer server.Close()
	b := newBucket(server.URL, "us-east-1", "b", someKey(t))
	_, err := b.get(t.Context(), "segment", 4, 5)
	require.ErrorContains(t, err, "ranges")
}

// someKey returns a file of credentials.
func someKey(t *testing.T) string {
	file := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(file, []byte("id:secret"), 0o600))
	return file
}
