package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnAPIKeyIsNotSentInTheClear(t *testing.T) {
	dialled := errors.New("dialled")
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return nil, dialled
	}}
	for url, sent := range map[string]bool{
		"http://gateway.test": false, "https://gateway.test": true, "http://[::1]:7400": true,
	} {
		request, err := http.NewRequest(http.MethodPost, url, strings.NewReader("{}"))
		require.NoError(t, err)
		_, err = (&Options{APIKey: "secret"}).overTransport(transport).Do(request)
		require.Equal(t, sent, errors.Is(err, dialled), url)
		require.Equal(t, !sent, CodeOf(err) == CodeUnauthorized, url)
	}
}
