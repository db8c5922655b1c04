package archive

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestObjectsInIntelligentTieringArePeekedAtWithoutARead(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodHead {
			if !r.URL.Query().Has("list-type") {
				t.Error("a read of", r.URL.Path)
			}
			_, _ = io.WriteString(w, "<ListBucketResult><Contents><Key>ready</Key><Size>7</Size>"+
				"<StorageClass>INTELLIGENT_TIERING</StorageClass></Contents></ListBucketResult>")
			return
		}
		w.Header().Set("Content-Length", "7")
		w.Header().Set("X-Amz-Storage-Class", "INTELLIGENT_TIERING")
		switch path.Base(r.URL.Path) {
		case "archived":
			w.Header().Set("X-Amz-Archive-Status", "ARCHIVE_ACCESS")
		case "standard":
			w.Header().Del("X-Amz-Storage-Class")
		case "missing":
			w.WriteHeader(http.StatusNotFound)
		}
	}))
	defer server.Close()
	b := &bounded{t.Context(), newBucket(server.URL, "us-east-1", "b", someKey(t)), "seat", make(chan struct{}, maxCalls)}
	require.Zero(t, b.Peek("ready"), "a bucket without that class is asked nothing more")
	_, err := b.List("")
	require.NoError(t, err)
	for name, size := range map[string]int64{"ready": 7, "archived": 0, "standard": 0, "missing": 0} {
		require.Equal(t, size, b.Peek(name), name)
	}
}
