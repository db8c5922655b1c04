//go:build unix

package localnettest

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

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
