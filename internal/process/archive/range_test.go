package archive

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

func TestARangeThatComesInPartsIsReadWhole(t *testing.T) {
	const segment = "the whole segment"
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var first, last int
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
		r.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", first, min(last, first+2)))
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(segment))
	}))
	defer server.Close()
	b := newBucket(server.URL, "us-east-1", "b", someKey(t))
	for offset := range len(segment) {
		data, err := b.get(t.Context(), "segment", int64(offset), 10)
		require.NoError(t, err)
		require.Equal(t, segment[offset:min(offset+10, len(segment))], string(data))
	}
}

// someKey returns a file of credentials.
func someKey(t *testing.T) string {
	file := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(file, []byte("id:secret"), 0o600))
	return file
}
