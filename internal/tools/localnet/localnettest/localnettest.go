// Package localnettest runs a network for the length of a test. The test's TestMain must call roles.RunIfChild.
package localnettest

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/tools/localnet"
)

// Start starts the nodes that do not run, waits until all are ready, and kills them when the test ends.
func Start(t testing.TB, net *localnet.Net) {
	t.Cleanup(net.Kill)
	require.NoError(t, net.Start())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := net.WaitReady(ctx)
	for i := 0; err != nil && i < len(net.Nodes); i++ { // the logs go with the test's folder
		text, _ := os.ReadFile(net.Nodes[i].LogPath())
		t.Logf("the log of %s ends:\n%s", net.Nodes[i].Name, text[max(len(text)-2000, 0):])
	}
	require.NoError(t, err)
}
