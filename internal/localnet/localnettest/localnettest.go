// Package localnettest runs a network for the length of a test. The test's TestMain must call daemon.RunIfChild.
package localnettest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/localnet"
)

// Start starts the nodes that do not run, waits until all are ready, and kills them when the test ends.
func Start(t testing.TB, net *localnet.Net) {
	t.Cleanup(net.Kill)
	require.NoError(t, net.Start())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, net.WaitReady(ctx))
}
