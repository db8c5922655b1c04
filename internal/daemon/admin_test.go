package daemon

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestProfilesAreServedOnLoopbackOnly(t *testing.T) {
	for ip, profiles := range map[string]int{
		"127.0.0.1": http.StatusOK, "::1": http.StatusOK, "0.0.0.0": http.StatusNotFound,
		"192.0.2.1": http.StatusNotFound,
	} {
		server := AdminServer(&net.TCPAddr{IP: net.ParseIP(ip)}, prometheus.NewRegistry(), func() bool { return false })
		for path, want := range map[string]int{
			"/debug/pprof/heap": profiles, "/metrics": http.StatusOK, "/healthz": http.StatusOK,
			"/readyz": http.StatusServiceUnavailable,
		} {
			reply := httptest.NewRecorder()
			server.Handler.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, path, nil))
			require.Equal(t, want, reply.Code, "%s on %s", path, ip)
		}
	}
}
