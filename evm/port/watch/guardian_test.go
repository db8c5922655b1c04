package watch_test

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/evm/devkeys"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/evm/port/watch"
)

// silent takes each request, and never answers.
type silent struct{}

func (silent) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestAGuardianThatHearsFromNeitherSideSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		node, err := rpc.DialOptions(ctx, "https://node.example", rpc.WithHTTPClient(&http.Client{Transport: silent{}}))
		require.NoError(t, err)
		var log strings.Builder
		p := &watch.Port{Contract: &ethereum.Contract{Node: ethclient.NewClient(node)}, Pause: 2 * time.Second, Log: slog.New(slog.NewTextHandler(&log, nil))}
		require.NoError(t, p.Guard(ctx, devkeys.Accounts()[0].Private()))
		require.Contains(t, log.String(), "has not answered within")
		require.Contains(t, log.String(), "has not been up to date on the port")
	})
}
