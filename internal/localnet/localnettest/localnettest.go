// Package localnettest runs a network for the length of a test. The test's TestMain must call roles.RunIfChild.
package localnettest

import (
	"context"
	"os"
	"syscall"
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
	err := net.WaitReady(ctx)
	for i := 0; err != nil && i < len(net.Nodes); i++ { // the logs go with the test's folder
		text, _ := os.ReadFile(net.Nodes[i].LogPath())
		t.Logf("the log of %s ends:\n%s", net.Nodes[i].Name, text[max(len(text)-2000, 0):])
	}
	require.NoError(t, err)
}

// Freeze stops a child of this process, and returns only once all its threads have stopped: they run on for a
// moment after the signal. Its parent is told of that even while another goroutine waits for it to exit.
func Freeze(t testing.TB, pid int) (thaw func()) {
	require.Positive(t, pid, "the process is not running")
	require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	var status syscall.WaitStatus
	_, err := syscall.Wait4(pid, &status, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	require.True(t, status.Stopped())
	return func() { require.NoError(t, syscall.Kill(pid, syscall.SIGCONT)) }
}
