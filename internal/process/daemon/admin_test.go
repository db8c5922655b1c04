package daemon

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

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

func TestSilentConnectionsGiveWayToHealthChecks(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Config = AdminServer(server.Listener.Addr(), prometheus.NewRegistry(), func() bool { return true })
	server.Config.ReadHeaderTimeout = time.Hour
	server.Start()
	defer server.Close()
	var silent []net.Conn
	for range 128 {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		silent = append(silent, conn)
	}
	reply, err := server.Client().Get(server.URL + "/readyz")
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
	require.Equal(t, http.StatusOK, reply.StatusCode)
	require.NoError(t, silent[0].SetDeadline(time.Now().Add(10*time.Second)))
	_, err = silent[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
