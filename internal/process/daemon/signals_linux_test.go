package daemon

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/layout"
)

func runNode(ctx context.Context, dir string, roles Roles) error {
	cmd := Command(roles)
	cmd.SetArgs([]string{dir})
	return cmd.ExecuteContext(ctx)
}

func TestARoleThatStartsTheProgramAgainLosesNoSignal(t *testing.T) {
	const variable = "HARBORLINE_TEST_FOLDER"
	if dir := os.Getenv(variable); dir != "" {
		require.NoError(t, runNode(t.Context(), dir, func(*layout.Folder, *slog.Logger) (Role, error) {
			runtime.LockOSThread() // so the signal has been handled when Tgkill returns
			require.NoError(t, syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGTERM))
			return Role{}, syscall.Exec("/bin/sh", []string{"sh", "-c", "echo started again"}, nil)
		}))
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+newStage(t).dir)
	out, err := child.CombinedOutput()
	require.EqualError(t, err, "signal: terminated", string(out))
}

func TestANodeThatIsStoppedWhileItOpensItsFolderGetsNoRole(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	stop()
	require.NoError(t, runNode(ctx, newStage(t).dir, func(*layout.Folder, *slog.Logger) (Role, error) {
		return Role{}, errors.New("the program could have started again")
	}))
}

func TestANodeLogsTheSignalThatStopsIt(t *testing.T) {
	var log strings.Builder
	ctx, cancel := context.WithCancel(t.Context())
	signals := &stopper{log: slog.New(slog.NewTextHandler(&log, nil)), cancel: cancel}
	signals.catch()
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGTERM))
	<-ctx.Done()
	signals.release()
	require.Contains(t, log.String(), `msg="stopping at a signal" signal=terminated`)
}
