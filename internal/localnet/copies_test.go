package localnet_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/localnet"
	"harborline.example/harborline/internal/roles"
)

func TestMain(m *testing.M) {
	roles.RunIfChild()
	os.Exit(m.Run())
}

// passLooks stands for a firewall that lets only peers through. On one host, only the protocol's name tells them from a copy.
func passLooks(from net.Listener, to string) {
	for {
		in, err := from.Accept()
		if err != nil {
			return
		}
		go func() {
			defer in.Close()
			hello := make([]byte, 4096)
			size, _ := in.Read(hello)
			if !bytes.Contains(hello, []byte("/look")) {
				return
			}
			if out, err := net.Dial("tcp", to); err == nil {
				defer out.Close()
				go func() { _, _ = io.Copy(out, io.MultiReader(bytes.NewReader(hello[:size]), in)) }()
				_, _ = io.Copy(in, out)
			}
		}()
	}
}

func TestOneOfTwoCopiesStopsThoughOnlyAPeerReachesBoth(t *testing.T) {
	topology, err := localnet.Shape{Sequencers: 1, Storage: 1, Gateways: 3}.Scratch("copies", nil)
	require.NoError(t, err)
	n, err := localnet.Create(filepath.Join(t.TempDir(), "net"), topology)
	require.NoError(t, err)
	defer n.Kill()
	first, second := n.Node("sequencer:0"), &localnet.Node{Name: "copy", Dir: t.TempDir()}
	defer second.Kill()
	require.NoError(t, os.CopyFS(second.Dir, os.DirFS(first.Dir)))
	require.NoError(t, os.Chmod(filepath.Join(second.Dir, "node.key"), 0o600))
	address, err := net.Listen("tcp", first.Settings.Listen)
	require.NoError(t, err)
	defer address.Close()

	unused := func(gateway string) string { return n.Node("gateway:" + gateway).Settings.Admin }
	second.Settings = first.Settings
	first.Settings.Listen, second.Settings.Listen, second.Settings.Admin = unused("0"), unused("1"), unused("2")
	go passLooks(address, first.Settings.Listen)
	for _, node := range []*localnet.Node{n.Node("storage:0"), first, second} {
		settings, err := toml.Marshal(node.Settings)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(layout.SettingsPath(node.Dir), settings, 0o644))
		require.NoError(t, node.Start())
	}
	require.Eventually(t, func() bool { return second.PID() == 0 }, 2*time.Minute, 50*time.Millisecond)
	require.ErrorContains(t, second.Failure(), "run only one of them")
	require.NotZero(t, first.PID())
}
