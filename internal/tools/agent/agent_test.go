package agent

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
)

var key, digest = sig.NewKey(sig.Seed{1}), sig.Hash{2}

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "agent" {
		_ = Serve()
		return
	}
	m.Run()
}

func newAgent(t *testing.T) Agent {
	dir, err := os.MkdirTemp("", "") //nolint:usetesting // that of TempDir is too long for a socket
	require.NoError(t, err)
	t.Setenv("XDG_RUNTIME_DIR", dir)
	a := Of(key.Public())
	t.Cleanup(func() {
		require.NoError(t, a.Lock())
		require.NoError(t, os.RemoveAll(dir))
	})
	return a
}

func start(t *testing.T) (*exec.Cmd, error) {
	program, err := os.Executable()
	require.NoError(t, err)
	cmd := exec.Command(program, "agent")
	return cmd, Start(cmd, key, time.Now().Add(10*time.Minute))
}

func requireLocked(t *testing.T, a Agent) {
	_, err := a.Sign(digest)
	require.ErrorIs(t, err, ErrLocked)
}

func TestAnAgentSignsUntilItIsLockedReplacedOrKilled(t *testing.T) {
	a := newAgent(t)
	requireLocked(t, a)
	for _, end := range []func(*exec.Cmd) error{
		func(cmd *exec.Cmd) error { return cmd.Process.Kill() },
		func(*exec.Cmd) error { return a.Lock() },
	} {
		replaced, err := start(t)
		require.NoError(t, err)
		cmd, err := start(t)
		require.NoError(t, err)
		require.NoError(t, replaced.Wait())

		signature, err := a.Sign(digest)
		require.NoError(t, err)
		require.Equal(t, key.Sign(digest), signature)
		requireLocked(t, Of(sig.NewKey(sig.Seed{9}).Public()))

		require.NoError(t, end(cmd))
		_ = cmd.Wait()
		requireLocked(t, a)
	}
}

func TestAnAgentEndsByTheWallClock(t *testing.T) {
	a := newAgent(t)
	require.NoError(t, os.Mkdir(filepath.Dir(a.socket), 0o700))
	listener, err := net.Listen("unix", a.socket)
	require.NoError(t, err)
	var slept atomic.Int64
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		serve(listener, key, time.Now().Add(time.Hour), func() time.Time { return time.Now().Add(time.Duration(slept.Load())) })
	}()
	_, err = a.Sign(digest)
	require.NoError(t, err)
	slept.Store(int64(time.Hour))
	requireLocked(t, a)
	<-ended
}

func TestAFolderThatOthersCanEnterIsNotUsed(t *testing.T) {
	a := newAgent(t)
	_, err := start(t)
	require.NoError(t, err)
	folder := filepath.Dir(a.socket)
	require.NoError(t, os.Chmod(folder, 0o755))
	defer func() { require.NoError(t, os.Chmod(folder, 0o700)) }()
	requireLocked(t, a)
	_, err = start(t)
	require.ErrorContains(t, err, "only you can enter")
}
