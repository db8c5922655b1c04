package cli

import (
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Without the handler, the signal ends the test's process.
func TestAHangUpOnlyEndsTheWait(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("the tests run under nohup")
	}
	in := &Invocation{ctx: t.Context()}
	stop := in.outlastHangUp()
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
	<-in.ctx.Done()
	stop()
	require.NoError(t, in.ctx.Err())
}
