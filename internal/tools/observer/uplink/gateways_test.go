package uplink

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	pb "harborline.example/harborline/proto/harborline/v1"
)

func TestAnObserverTakesTheEnvironmentsProxy(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	defer proxy.Close()
	t.Setenv("HTTPS_PROXY", proxy.URL)
	_, err := NewGateways(nil, Options{}).newGateway("https://gateway.test").relay.RelayLog(t.Context(), new(pb.RelayLogRequest))
	require.ErrorContains(t, err, "it opens no tunnel to gateway.test:443: 403")
}
