package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	pb "harborline.example/harborline/proto/harborline/v1"
)

func TestAnAPIKeyIsNotSentInTheClear(t *testing.T) {
	dialled := errors.New("dialled")
	options := &Options{APIKey: "secret", dial: func(context.Context, string, string) (net.Conn, error) {
		return nil, dialled
	}}
	for url, sent := range map[string]bool{
		"http://gateway.test": false, "https://gateway.test": true, "http://[::1]:7400": true,
	} {
		e := newEndpoint(url, options)
		_, ofCall := e.unary.Status(t.Context(), new(pb.StatusRequest))
		_, ofStream := e.openStream(t.Context(), e.dial)
		for _, err := range []error{ofCall, ofStream} {
			require.Equal(t, sent, errors.Is(err, dialled), url)
			require.Equal(t, !sent, CodeOf(err) == CodeUnauthorized, url)
		}
	}
}

func TestCallsAndStreamsTakeTheEnvironmentsProxy(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	defer proxy.Close()
	t.Setenv("HTTPS_PROXY", proxy.URL)
	e := newEndpoint("https://gateway.test", new(Options))
	_, ofCall := e.unary.Status(t.Context(), new(pb.StatusRequest))
	_, ofStream := e.openStream(t.Context(), e.dial)
	for _, err := range []error{ofCall, ofStream} {
		require.ErrorContains(t, err, "it opens no tunnel to gateway.test:443: 403")
	}
}
