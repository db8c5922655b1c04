package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

// asProgram makes the test binary act as the program itself.
const asProgram = "HARBORLINE_TEST_AS_PROGRAM"

// What each account starts with, and what the demo moves.
const localBalance, demoDeposit = 1_000_000, 500

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

func program(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env = append(os.Environ(), asProgram+"=1")
	return cmd
}

// freePorts gives the first of enough for a local network.
func freePorts(t *testing.T) string { return fmt.Sprint(localnettest.Ports(t)) }

func up(t *testing.T, dir string) *exec.Cmd {
	return awaitReady(t, program(t, "up", "--dir", dir, "--port", freePorts(t)))
}

func awaitReady(t *testing.T, cmd *exec.Cmd) *exec.Cmd {
	var problems bytes.Buffer
	cmd.Stderr = &problems
	stdout, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	if line, _ := bufio.NewReader(stdout).ReadString('\n'); !strings.Contains(line, "is ready") {
		require.FailNow(t, "up ended", "%v: %s", cmd.Wait(), &problems)
	}
	go func() { _, _ = io.Copy(io.Discard, stdout) }()
	return cmd
}

func runDemo(t *testing.T, dir string, before, after int) {
	out, err := program(t, "demo", "--dir", dir).CombinedOutput()
	require.NoError(t, err, "%s", out)
	require.Regexp(t, fmt.Sprintf(`(?s)before +payments %d .*committed.*after +payments %[2]d .*`+
		`before +payments %[2]d .*aborted.*after +payments %[2]d `, before, after), string(out))
}

// allFoldersFree is true when no node is running, since each locks its folder.
func allFoldersFree(dir string) bool {
	folders, _ := filepath.Glob(filepath.Join(dir, "nodes", "*"))
	for _, path := range folders {
		folder, err := layout.Open(path)
		if err != nil || folder.Close() != nil {
			return false
		}
	}
	return len(folders) > 0
}

func TestUpResumesAfterCtrlCAndAfterBeingKilled(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "net")
	network := up(t, dir)
	status, _ := program(t, "status", "--json", "--dir", dir).Output() // it may have other findings
	require.Contains(t, string(status), fmt.Sprintf(`"rules":{"log":%d,"shared":%[1]d}`, wire.NewestRules), "a new network is ready only then")
	runDemo(t, dir, localBalance, localBalance-demoDeposit)
	require.NoError(t, network.Process.Signal(os.Interrupt))
	require.NoError(t, network.Wait())
	require.True(t, allFoldersFree(dir))

	network = up(t, dir)
	runDemo(t, dir, localBalance-demoDeposit, localBalance-2*demoDeposit)
	require.NoError(t, network.Process.Kill())
	require.Error(t, network.Wait())
	require.Eventually(t, func() bool { return allFoldersFree(dir) }, time.Minute, 50*time.Millisecond)

	network = up(t, dir)
	runDemo(t, dir, localBalance-2*demoDeposit, localBalance-3*demoDeposit)
	require.NoError(t, network.Process.Signal(os.Interrupt))
	require.NoError(t, network.Wait())
}

func TestDemoWithoutANetworkSaysHowToStartOne(t *testing.T) {
	out, err := program(t, "demo", "--dir", t.TempDir()).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), "harborline up")
}

func TestUpEndsWithGoRunAndRefusesWhatIsInUse(t *testing.T) {
	// The shell stands in for "go run": the test's program is in a go-build folder too.
	dir, other, port := filepath.Join(t.TempDir(), "net"), filepath.Join(t.TempDir(), "net"), freePorts(t)
	parent := exec.CommandContext(t.Context(), "/bin/sh", "-c", `"$@"; true`, "sh", os.Args[0], "up", "--dir", dir,
		"--port", port)
	if parent.Env = append(os.Environ(), asProgram+"=1"); !strings.Contains(os.Args[0], "go-build") {
		t.Skip("it has to be run by go test")
	}
	awaitReady(t, parent)

	out, _ := program(t, "up", "--dir", dir).CombinedOutput()
	require.Contains(t, string(out), "in use by another process")
	out, _ = program(t, "up", "--dir", other, "--port", port).CombinedOutput()
	require.Contains(t, string(out), "choose others with --port")
	require.NoDirExists(t, other)

	require.NoError(t, parent.Process.Kill())
	require.Eventually(t, func() bool { return allFoldersFree(dir) }, time.Minute, 50*time.Millisecond)
	require.Error(t, parent.Wait())
}
