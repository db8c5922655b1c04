package archive

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"
)

func TestAWholeObjectIsNotTakenForARange(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "the whole segment")
	}))
	defer server.Close()
	b := newBucket(server.URL, "us-east-1", "b", aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"})
	_, err := b.get(t.Context(), "segment", 4, 5)
	require.ErrorContains(t, err, "ranges")
}
