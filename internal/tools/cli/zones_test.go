package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/tools/localnet"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

func TestInitRefusesWhatTheLossOfAZoneWouldStop(t *testing.T) {
	u := newUser(t)
	write := func(keys, chainKeys string, zones ...string) {
		text := "name = 'test'\n" + keys + "\n"
		for _, zone := range zones {
			text += fmt.Sprintf("[[zone]]\nname = %q\nhosts = ['host-%[1]s']\n", zone)
		}
		u.write("t.toml", text+fmt.Sprintf("[[chain]]\nname = 'pay'\napp = 'payments'\naccounts = [%q]\nbalance = 1\n%s",
			sig.GenerateKey().Public().String(), chainKeys))
	}
	write("", "", "a", "b", "c")
	u.run(exitBadInput, "init missing.toml net", "missing.toml")
	u.run(1, "init t.toml net", "over 4 zones or more", "sequencer_quorum = 6", "no layer has a spare", "--accept-zone-loss",
		"The loss of zone a would stop ordering (4 sequencers left, 5 needed), and saving (8 storage nodes left, 9 needed).",
		"The loss of zone c would stop saving (8 storage nodes left, 9 needed).")
	require.NoDirExists(t, "net")
	u.run(0, "init t.toml accepted --accept-zone-loss", "The loss of zone a would stop ordering")

	write("", "", "a", "b", "c", "d")
	u.run(0, "init t.toml four", "goes on without any one of its 4 zones")

	const offered = "sequencer_quorum = 6\nstorage_quorum = 8\ncounts = { sequencers = 9 }"
	write(offered, "", "a", "b", "c")
	u.run(0, "init t.toml three", "goes on without any one of its 3 zones", "no layer has a spare",
		"6 of 9 sequencers, of which 2 may lie, and 8 of 12 storage nodes, of which 3 may lie", "release 0.6.0")

	write(offered+"\ngateways = ['host-c']", "executors = ['host-a', 'host-b', 'host-b']", "a", "b", "c")
	u.run(1, "init t.toml net", "zone b would stop the work of pay.", "zone c would stop all calls (0 gateways left, 1 needed).")
}

func TestStatusAndChangesSayWhatTheLossOfAZoneWouldStop(t *testing.T) {
	u := newUser(t)
	admin := sig.GenerateKey()
	data, err := apps.Genesis(payments.Name, []client.ChainID{1}, []sig.PublicKey{admin.Public()}, 1)
	require.NoError(t, err)
	chains := []layout.Chain{{Name: "pay", App: payments.Name, AppVersion: payments.New().Version(), Genesis: data}}
	topology, err := localnet.Shape{Sequencers: 4, Storage: 4, Gateways: 2, Executors: 3}.Scratch("zones", chains)
	require.NoError(t, err)
	topology.Admins = []sig.PublicKey{admin.Public()}
	dir, err := filepath.Abs(LocalDir)
	require.NoError(t, err)
	net, err := localnet.Create(dir, topology)
	require.NoError(t, err)
	require.NoError(t, layout.WriteKey(LocalKeyPath(dir, OperatorAccount), admin))
	u.write(localMarkPath(dir), net.Network.ID.String())
	for _, node := range net.Nodes { // as the operator of an existing network does; zone a has two of each committee of four
		path := layout.SettingsPath(node.Dir)
		settings, err := os.ReadFile(path)
		require.NoError(t, err)
		u.write(path, fmt.Sprintf("zone = '%c'\n%s", 'a'+node.ID.Index%3, settings))
	}
	localnettest.Start(t, net)

	const risk = "The loss of zone a would stop ordering (2 sequencers left, 3 needed), and saving (2 storage nodes left, 3 needed)."
	u.awaitStatus(0, risk, "evenly over 4 zones or more", "its loss alone would stop")

	notes := func(line string) string {
		code, _, stderr := u.try(line + " --out next.change")
		require.Zero(t, code, stderr)
		return strings.TrimSpace(stderr)
	}
	newcomer := fmt.Sprintf(" %s@192.0.2.1:7500", sig.GenerateKey().Public())
	require.Empty(t, notes("member replace sequencer:3"+newcomer+" --zone d"))
	require.Equal(t, "With this change: The loss of zone b would stop ordering (2 sequencers left, 3 needed).",
		notes("member replace sequencer:3"+newcomer+" --zone b"))
	require.Contains(t, notes("member add storage"+newcomer+" --zone c"), "zone c would stop saving (3 storage nodes left, 4 needed)")
	require.Contains(t, notes("chain replace-executor pay 0 --zone b --executor"+newcomer), "zone b would stop the work of pay")
	require.Contains(t, notes("member remove gateway:0"), "zone b would stop all calls")
	require.Contains(t, notes("member replace sequencer:3"+newcomer), "Without --zone")
	u.run(exitBadInput, "member replace sequencer:3"+newcomer+" --zone a,b", "names 2 zones")

	for _, node := range net.Nodes {
		if node.ID.Index == 2 {
			node.Kill()
		}
	}
	u.awaitStatus(0, "No node of zone c answers.", risk)
}
