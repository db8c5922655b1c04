package egress

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func setProxy(t *testing.T, variables map[string]string) {
	for _, name := range []string{"HTTP_PROXY", "HTTPS_PROXY", "NO_PROXY"} {
		t.Setenv(strings.ToLower(name), "")
		t.Setenv(name, variables[name])
	}
}

// echoes is a proxy whose tunnels to gateway.test give back what they get.
func echoes(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Proxy-Authorization") != "Basic YW5hOnNAY3JldA==" { // ana:s@cret
		w.WriteHeader(http.StatusProxyAuthRequired)
	} else if r.Method != http.MethodConnect || r.Host != "gateway.test:443" {
		w.WriteHeader(http.StatusBadGateway)
	} else if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
		defer conn.Close()
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
		_, _ = io.Copy(conn, conn)
	}
}

// socksEchoes is echoes in SOCKS 5. It expects the client's very bytes.
func socksEchoes(t *testing.T) (url string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { l.Close() })
	go func() {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		for _, step := range [][2]string{
			{"\x05\x02\x00\x02", "\x05\x02"}, {"\x01\x03ana\x06s@cret", "\x01\x00"},
			{"\x05\x01\x00\x03\x0cgateway.test\x01\xbb", "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00"},
		} {
			got := make([]byte, len(step[0]))
			if _, _ = io.ReadFull(conn, got); string(got) != step[0] {
				return
			}
			_, _ = io.WriteString(conn, step[1])
		}
		_, _ = io.Copy(conn, conn)
	}()
	return "socks5://" + l.Addr().String()
}

func TestEachKindOfProxyGivesATunnel(t *testing.T) {
	plain, secure := httptest.NewServer(http.HandlerFunc(echoes)), httptest.NewTLSServer(http.HandlerFunc(echoes))
	defer plain.Close()
	defer secure.Close()
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AddCert(secure.Certificate())
	dial := func(proxy, password string, trust *tls.Config) (net.Conn, error) {
		setProxy(t, map[string]string{"HTTPS_PROXY": strings.Replace(proxy, "//", "//ana:"+password+"@", 1)})
		return To("https://gateway.test", trust).DialContext(t.Context(), "tcp", "gateway.test:443")
	}
	for _, proxy := range []string{plain.URL, secure.URL, socksEchoes(t)} {
		conn, err := dial(proxy, "s%40cret", trust)
		require.NoError(t, err, proxy)
		_, _ = io.WriteString(conn, "ping")
		got, err := io.ReadAll(io.LimitReader(conn, 4))
		require.NoError(t, errors.Join(err, conn.Close()))
		require.Equal(t, "ping", string(got))
	}
	_, err := dial(plain.URL, "hunter2", nil)
	require.ErrorContains(t, err, "407 Proxy Authentication Required")
	require.NotContains(t, err.Error(), "hunter2")
	_, err = dial(secure.URL, "s%40cret", nil)
	require.ErrorContains(t, err, "certificate")
}

func TestTheEnvironmentSaysWhichServersHaveAProxy(t *testing.T) {
	setProxy(t, map[string]string{"HTTP_PROXY": "proxy.test:3128", "NO_PROXY": ".near.test"})
	for server, want := range map[string]bool{
		"http://far.test": true, "https://far.test": false, "http://a.near.test": false, "http://127.0.0.1:7400": false, "http://localhost": false,
	} {
		require.Equal(t, want, To(server, nil).HasProxy(), server)
	}
}

func TestNoAddressHidesAnotherOrIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			switch address {
			case "silent":
				<-ctx.Done()
			case "far":
				time.Sleep(5 * time.Second)
				conn, _ := net.Pipe()
				return conn, ctx.Err()
			}
			return nil, errors.New(address)
		}
		began := time.Now()
		_, err := race(t.Context(), []string{"silent", "silent", "far", "unreachable", "silent"}, dial)
		require.NoError(t, err)
		require.Equal(t, 5*time.Second+2*headStart, time.Since(began))
		_, err = race(t.Context(), []string{"unreachable", "refused"}, dial)
		require.EqualError(t, err, "unreachable; refused")
	})
}
