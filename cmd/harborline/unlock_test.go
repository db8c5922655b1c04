package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnUnlockedKeySignsWithoutItsPassphrase(t *testing.T) {
	sockets, err := os.MkdirTemp("", "") //nolint:usetesting // that of TempDir is too long for a socket
	require.NoError(t, err)
	defer os.RemoveAll(sockets)
	t.Setenv("XDG_RUNTIME_DIR", sockets)
	a := author{t, t.TempDir()}
	a.start("up --port " + freePorts(t)).await("is ready")

	t.Setenv("HARBORLINE_PASSPHRASE", "correct horse")
	a.run(0, "keys new dana")
	a.run(2, "keys unlock dana --for 25h")
	a.run(2, "keys unlock alice")
	a.run(0, "keys unlock dana")
	defer a.run(0, "keys lock")
	a.run(0, "faucet dana payments")
	a.run(0, "chain set payments --owner dana")

	t.Setenv("HARBORLINE_PASSPHRASE", "wrong")
	require.Contains(t, a.run(0, "keys list"), "unlocked until")
	a.run(0, "call payments transfer to=bob amount=1 --from dana")
	a.run(0, "chain set payments --state-limit 3GiB --key dana")
	a.run(2, "keys export dana")
	a.run(2, "keys unlock dana --for 24h")

	a.run(0, "keys lock dana")
	require.NotContains(t, a.run(0, "keys list"), "unlocked")
	require.Contains(t, a.run(2, "call payments transfer to=bob amount=1 --from dana"), "not the passphrase")

	// An agent outlives its key's file, and the command may be run with another folder of keys.
	t.Setenv("HARBORLINE_PASSPHRASE", "correct horse")
	a.run(0, "keys unlock dana")
	author{t, t.TempDir()}.run(0, "keys lock")
	require.NotContains(t, a.run(0, "keys list"), "unlocked")
}
