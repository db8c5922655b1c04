package layout_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/wire"
)

const topology = `name = "test"
gateways = ["a"]
sequencers = ["a", "b"]
storage = ["127.0.0.1"]

[[chain]]
name = "pay"
app = "payments"
app_version = 1
genesis = "pay.genesis"
executors = ["b"]
`

func create(t *testing.T, text string) (string, *wire.Network, error) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "pay.genesis"), []byte("accounts"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "net.toml"), []byte(text), 0o600))
	read, err := layout.ReadTopology(filepath.Join(dir, "net.toml"))
	if err != nil {
		return "", nil, err
	}
	network, err := layout.Create(filepath.Join(dir, "net"), read)
	return filepath.Join(dir, "net", "nodes"), network, err
}

func TestEachFolderOpensAsItsNode(t *testing.T) {
	for _, text := range []string{topology, "\ufeff" + strings.ReplaceAll(topology, "\n", "\r\n")} {
		nodes, network, err := create(t, text)
		require.NoError(t, err)
		folder, err := layout.Open(filepath.Join(nodes, "executor-pay-0"))
		require.NoError(t, err)
		require.Equal(t, network.ID, folder.Network.ID)
		require.Equal(t, "b:7402", network.Member(folder.Self).Address)
		require.Equal(t, layout.Settings{Listen: "0.0.0.0:7402", Admin: "127.0.0.1:7403"}, folder.Settings)
		genesis, err := folder.ChainGenesis()
		require.NoError(t, err)
		require.Equal(t, "accounts", string(genesis))
		require.NoError(t, folder.Close())
	}
}

func TestAWrongTopologyIsExplained(t *testing.T) {
	for _, c := range [][3]string{
		{"storage", "storages", `net.toml:4: unknown key "storages"`},
		{`"127.0.0.1"`, `"c:80"`, "without a port"},
		{`["127.0.0.1"]`, `[]`, "at least one node"},
		{`"pay"`, `"Pay Day"`, "chain name"},
		{`app_version = 1`, `app_version = "1"`, "net.toml:9"},
		{`"pay.genesis"`, `"missing"`, `chain "pay": genesis`},
	} {
		_, _, err := create(t, strings.Replace(topology, c[0], c[1], 1))
		require.ErrorContains(t, err, c[2])
	}
}

func TestAFolderThatIsNotTheNodesOwnIsRefused(t *testing.T) {
	nodes, _, err := create(t, topology)
	require.NoError(t, err)
	others, _, err := create(t, topology)
	require.NoError(t, err)
	own := filepath.Join(nodes, "sequencer-0")
	folder, err := layout.Open(own)
	require.NoError(t, err)
	_, err = layout.Open(own)
	require.ErrorContains(t, err, "in use")
	require.NoError(t, folder.Close())

	for taker, want := range map[string]string{
		filepath.Join(nodes, "sequencer-1"):  "belongs to sequencer:0",
		filepath.Join(others, "sequencer-0"): "belongs to another network",
	} {
		require.NoError(t, os.RemoveAll(layout.DataDir(taker)))
		require.NoError(t, os.CopyFS(layout.DataDir(taker), os.DirFS(layout.DataDir(own))))
		_, err = layout.Open(taker)
		require.ErrorContains(t, err, want)
	}
	require.NoError(t, os.WriteFile(filepath.Join(layout.DataDir(own), "owner.json"), []byte(`{"version":2}`), 0o600))
	_, err = layout.Open(own)
	require.ErrorContains(t, err, "newer than this program")
}
