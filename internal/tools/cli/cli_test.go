package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/executor"
	"harborline.example/harborline/internal/process/roles"
	"harborline.example/harborline/internal/tools/agent"
	"harborline.example/harborline/internal/tools/localnet"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) == payrollProgram {
		executor.Main(newPayroll())
	}
	if len(os.Args) > 1 && (os.Args[1] == "versions" || os.Args[1] == "check") { // as the program of a chain that a test registers
		executor.Main(payments.New())
	}
	if len(os.Args) == 3 && os.Args[2] == "agent" { // as "keys unlock" runs it
		_ = agent.Serve()
		return
	}
	roles.RunIfChild()
	os.Exit(m.Run())
}

// user runs commands in an empty folder, with no keys.
type user struct {
	*testing.T
	stdin string
}

func newUser(t *testing.T) *user {
	t.Chdir(t.TempDir())
	for _, name := range []string{envDir, envGenesis, envFrom} {
		t.Setenv(name, "")
	}
	t.Setenv(envKeys, t.TempDir())
	t.Setenv(envPassphrase, "correct horse")
	return &user{T: t}
}

func (u *user) startNetwork() *localnet.Net {
	require.NoError(u, createLocal(LocalDir, localnettest.Ports(u.T), ""))
	dir, err := filepath.Abs(LocalDir)
	require.NoError(u, err)
	net, err := localnet.Open(dir, "")
	require.NoError(u, err)
	localnettest.Start(u, net)
	return net
}

func (u *user) try(line string) (code int, stdout, stderr string) {
	return u.tryWords(strings.Fields(line)...)
}

func (u *user) tryWords(words ...string) (code int, stdout, stderr string) {
	var out, problems bytes.Buffer
	root := &cobra.Command{Use: "harborline"}
	root.AddCommand(Commands()...)
	root.SetIn(strings.NewReader(u.stdin))
	root.SetOut(&out)
	root.SetErr(&problems)
	return Execute(u.Context(), root, words), out.String(), problems.String()
}

// run requires an exit code, and that the output has each of some texts.
func (u *user) run(want int, line string, texts ...string) string {
	u.Helper()
	code, stdout, stderr := u.try(line)
	require.Equal(u, want, code, "%s\n%s%s", line, stdout, stderr)
	for _, text := range texts {
		require.Contains(u, stdout+stderr, text, line)
	}
	return stdout
}

func runJSON[T any](u *user, want int, line string) (value T) {
	u.Helper()
	out := u.run(want, line+" --json")
	require.NoError(u, json.Unmarshal([]byte(out), &value), out)
	return value
}

func (u *user) write(path, text string) { require.NoError(u, os.WriteFile(path, []byte(text), 0o600)) }

func (u *user) requireBalance(chain, account string, want int) {
	u.Helper()
	read := runJSON[snapshotView](u, 0, fmt.Sprintf("read %s balance account=%s", chain, account))
	require.JSONEq(u, fmt.Sprintf(`{"balance":%d}`, want), string(read.Readings[0].Result))
}

func TestEveryCommandHasJSONAndAnExample(t *testing.T) {
	var check func(*cobra.Command)
	check = func(cmd *cobra.Command) {
		require.Contains(t, cmd.Example, "harborline "+cmd.CommandPath())
		if !cmd.HasSubCommands() {
			require.NotNil(t, cmd.Flags().Lookup("json"), cmd.Name())
		}
		for _, child := range cmd.Commands() {
			check(child)
		}
	}
	for _, cmd := range Commands() {
		check(cmd)
	}
}

func TestAWrongCommandLineIsBadInput(t *testing.T) {
	u := newUser(t)
	u.run(exitBadInput, "keys nwe", "harborline keys --help")
	u.run(exitBadInput, "read payments")
	u.run(exitBadInput, "read payments balance --provisional --slot 3")
	u.run(exitBadInput, "status", "harborline up")
	require.Equal(t, "bad_input", runJSON[map[string]failure](u, exitBadInput, "status --colour")["error"].Code)
}

func TestKeysAreEncryptedAndNeverReplaced(t *testing.T) {
	u := newUser(t)
	secret := strings.Repeat("5e", 32)
	u.stdin = secret + "\r\n"
	dana := runJSON[keyEntry](u, 0, "keys import dana")
	path := filepath.Join(os.Getenv(envKeys), "dana.age")
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(stored), "BEGIN AGE ENCRYPTED FILE")
	require.NotContains(t, string(stored), secret)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())

	u.run(exitBadInput, "keys new dana", "is taken")
	u.run(exitBadInput, "keys new ../dana")
	u.run(exitBadInput, "keys remove dana", "has a secret")
	u.run(0, "keys export dana", secret)
	u.run(0, "keys add erin "+strings.Repeat("ab", 32))
	u.run(exitBadInput, "keys export erin", "not here")
	t.Setenv(envPassphrase, "wrong")
	u.run(exitBadInput, "keys export dana", "not the passphrase")
	u.run(0, "keys remove erin")
	require.Equal(t, []keyEntry{dana}, runJSON[[]keyEntry](u, 0, "keys list"))
}
