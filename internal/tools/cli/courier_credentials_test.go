package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/tools/agent"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

func TestACourierOutlastsItsCredentialsOrEnds(t *testing.T) {
	if system.IsWindows {
		t.Skip("Windows has no agent")
	}
	sockets, err := os.MkdirTemp("", "") //nolint:usetesting // that of TempDir is too long for a socket
	require.NoError(t, err)
	t.Setenv("XDG_RUNTIME_DIR", sockets)
	defer func() {
		require.NoError(t, agent.LockAll())
		require.NoError(t, os.RemoveAll(sockets))
	}()
	f := newFounder(t)
	binary, err := os.Executable()
	require.NoError(t, err)
	program, err := filepath.Abs(payrollProgram)
	require.NoError(t, err)
	require.NoError(t, os.Symlink(binary, program))
	f.run(0, fmt.Sprintf("chain register payroll --executor 127.0.0.1:%d --program payroll --data data.json", localnettest.Ports(t)))
	f.startWith("payroll", program)
	f.run(0, "call payments transfer amount=500 --from alice to="+strings.TrimSpace(f.run(0, "errands payroll --party till")))
	runner := runJSON[keyEntry](f.user, 0, "keys new runner").Account
	passUntil := func(expiry time.Time) string {
		pass, err := client.IssuePass(f.client.Network(), client.GenerateKey(), client.PassTerms{
			Chain: "exchange", Signer: runner, Expiry: expiry, Calls: 1, Bytes: 1, Period: time.Second,
		})
		require.NoError(t, err)
		return string(pass)
	}

	// With the passphrase, it does not depend on the agent.
	f.run(0, "keys unlock runner")
	said, stop := f.background("courier payroll --from runner")
	f.awaitWords(said, "Carrying")
	f.run(0, "keys lock")
	payments, _ := f.client.Network().ChainNamed("payments")
	f.run(0, fmt.Sprintf("call payroll pay chain=%d to=bob amount=5 millis=60000 --from alice", payments))
	f.awaitWords(func() string { return f.run(0, "read payroll tally") }, "[5,0]")
	stop()

	// It ends with its pass, which is the newest that its file has had.
	f.run(exitBadInput, "courier payroll --from runner --pass "+passUntil(time.Now().Add(-time.Minute)), "pass for exchange has ended")
	f.write("passes", passUntil(time.Now().Add(time.Hour)))
	said, _ = f.background("courier payroll --from runner --pass @passes")
	f.awaitWords(said, "Carrying")
	var written time.Time
	f.awaitWords(func() string { // a pass is taken only before its end, so a slow machine needs another
		if time.Since(written) > 5*time.Second {
			written = time.Now()
			f.write("passes", passUntil(written.Add(2*time.Second)))
		}
		return said()
	}, "pass for exchange has ended")

	// Without the passphrase, it ends when the key locks.
	f.run(0, "keys unlock runner")
	t.Setenv(envPassphrase, "")
	said, _ = f.background("courier payroll --from runner")
	f.awaitWords(said, "Carrying")
	f.run(0, "keys lock")
	f.awaitWords(said, "runner has locked")
}
