package layout_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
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
	require.NoError(t,
		os.WriteFile(filepath.Join(dir, "local.genesis"), bank.MarkLocal([]byte(`{"version":1}`)), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "net.toml"), []byte(text), 0o600))
	read, err := layout.ReadTopology(filepath.Join(dir, "net.toml"), apps.Catalog{})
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

func TestFilesWithRetiredKeysStillOpen(t *testing.T) {
	const retired = "run_ahead = \"never\"\nbatch_slots = 4\n"
	nodes, _, err := create(t, retired+topology)
	require.NoError(t, err)
	dir := filepath.Join(nodes, "gateway-0")
	text, err := os.ReadFile(layout.SettingsPath(dir))
	require.NoError(t, err)
	require.NotContains(t, string(text), "batch_slots")
	require.NoError(t, os.WriteFile(layout.SettingsPath(dir), append([]byte(retired), text...), 0o600))
	_, err = layout.ReadSettings(dir)
	require.NoError(t, err)
}

func TestShorterSlotsLeaveDeadlinesAsLong(t *testing.T) {
	_, network, err := create(t, "slot_micros = 4000\n"+topology)
	require.NoError(t, err)
	want := wire.DefaultParams()
	want.SlotMicros = 4000
	want.Deadline, want.ReportAge, want.Patience, want.Heartbeat, want.BatchLife = 800, 320, 80, 40, 2000
	require.Equal(t, want, network.Params)

	_, network, err = create(t, "slot_micros = 1000000\n"+topology)
	require.NoError(t, err)
	require.Equal(t, wire.DefaultParams().ReportAge, network.Params.ReportAge)
}

func TestAChainMayHaveNoGenesisData(t *testing.T) {
	dir, hosts := t.TempDir(), []string{"a"}
	network, err := layout.Create(dir, &layout.Topology{
		Name: "test", FirstPort: layout.DefaultFirstPort, Gateways: hosts, Sequencers: hosts, Storage: hosts,
		Chains: []layout.Chain{{Name: "bare", App: "bare", AppVersion: 1, Executors: hosts}},
	})
	require.NoError(t, err)
	data, found := layout.FindChainGenesis(dir, network, 1)
	require.True(t, found)
	require.Empty(t, data)
}

func TestAWrongTopologyIsExplained(t *testing.T) {
	key := sig.GenerateKey().Public().String()
	for _, c := range [][3]string{
		{"storage", "storages", `net.toml:4: unknown key "storages": its table takes admin_threshold, admins, `},
		{`"127.0.0.1"`, `"c:80"`, `net.toml: storage: "c:80" is not a host: give a name or an address, without a port`},
		{`["127.0.0.1"]`, `[]`, "net.toml: storage: list 1 to 255 hosts"},
		{`"127.0.0.1"`, `"` + key + `@b:7401"`, "b:7401 is taken"},
		{`"127.0.0.1"`, `"` + key + `@c:1", "` + key +
			`@d:1"`, "net.toml: storage: the key " + key + " is listed twice"},
		{`"127.0.0.1"`, `"abc@c:1"`, `net.toml: storage: "abc@c:1" is not KEY@HOST:PORT`},
		{`["a"]`, `["` + key + `@c:9"]`, "net.toml: gateway_urls: "},
		{`name = "test"`, "name = 'test'\ngateway_urls = ['a:80']", `net.toml: gateway_urls: "a:80" is not a URL`},
		{`name = "test"`, "name = 'test'\nadmin_threshold = 1", "net.toml: admin_threshold: give at most 0"},
		{`name = "test"`, "name = 'test'\nfirst_port = 65535", "net.toml: gateways: first_port"},
		{`"pay"`, `"Pay Day"`, `net.toml: chain "Pay Day": name: give a lower-case letter`},
		{`genesis = "pay.genesis"`, "", `net.toml: chain "pay": genesis, accounts: set one`},
		{`genesis = "pay.genesis"`, `accounts = ["` + key + `"]`, `net.toml: chain "pay": accounts, balance: `},
		{`"pay.genesis"`, `"local.genesis"`, "funds a local network's accounts and faucet"},
		{`app_version = 1`, `app_version = "1"`, "net.toml:9: chain.app_version: give a whole number from 0 to " +
			"4294967295, without quotes"},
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

	// The releases before refuse any version above their own.
	path := filepath.Join(layout.DataDir(own), "owner.json")
	current, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(current), `"version":3`)
	require.NoError(t, os.WriteFile(path, bytes.Replace(current, []byte(`"version":3`), []byte(`"version":1`), 1), 0o600))
	before, err := os.Stat(path)
	require.NoError(t, err)
	folder, err = layout.Open(own)
	require.NoError(t, err)
	require.NoError(t, folder.Close())
	after, err := os.Stat(path)
	require.NoError(t, err)
	require.True(t, os.SameFile(before, after), "a full disk has no room for a new file")
	raised, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, current, raised)

	require.NoError(t, os.WriteFile(path, []byte(`{"version":4}`), 0o600))
	_, err = layout.Open(own)
	require.ErrorContains(t, err, "newer than this program")

	for _, rotten := range []string{"\x00\x00\x00\x00", `{"version":1,"network":"a`} {
		require.NoError(t, os.WriteFile(filepath.Join(layout.DataDir(own), "owner.json"), []byte(rotten), 0o600))
		folder, err = layout.Open(own)
		require.NoError(t, err)
		require.NoError(t, folder.Close())
	}
	require.NoError(t, os.WriteFile(filepath.Join(layout.DataDir(own), "owner.json"), []byte(`{"network":"?"}`), 0o600))
	_, err = layout.Open(own)
	require.ErrorContains(t, err, "delete it")
}

func TestANodeMakesItsOwnKey(t *testing.T) {
	own := filepath.Join(t.TempDir(), "own")
	member, err := layout.CreateNode(own, layout.NewNode{Address: "c:9000"})
	require.NoError(t, err)
	_, err = layout.CreateNode(own, layout.NewNode{Address: "c:9000"})
	require.ErrorContains(t, err, "not empty", "a key must never be written over")
	_, err = layout.Open(own)
	require.ErrorContains(t, err, "copy the network's genesis.json there")

	nodes, _, err := create(t,
		strings.Replace(topology, `executors = ["b"]`, `executors = ["`+member.Key.String()+`@c:9000"]`, 1))
	require.NoError(t, err)
	require.NoDirExists(t, filepath.Join(nodes, "executor-pay-0"))
	for _, file := range []string{"genesis.json", "chains/pay/chain-genesis"} {
		require.NoError(t, os.Rename(filepath.Join(nodes, "..", file), filepath.Join(own, filepath.Base(file))))
	}
	folder, err := layout.Open(own)
	require.NoError(t, err)
	require.Equal(t, "executor:pay:0", folder.Network.Name(folder.Self))
	require.Equal(t, layout.Settings{Listen: "0.0.0.0:9000", Admin: "127.0.0.1:9001"}, folder.Settings)
	require.NoError(t, folder.Close())

	require.NoError(t, os.Chmod(filepath.Join(own, "node.key"), 0o660))
	_, err = layout.Open(own)
	require.ErrorContains(t, err, "chmod 600")
}

func TestAWrongSettingIsExplained(t *testing.T) {
	const addresses = "listen = ':1'\nadmin = ':2'\n"
	const gateway = addresses + "api = ':3'\n[clients]\n"
	for text, want := range map[string]string{
		"listen = '7401'":                  `node.toml: listen: "7401" is not an address: give a host and a port`,
		"listen = 7401":                    "node.toml:1: listen: give text in quotes",
		addresses + "[clients]\ncalls = 1": "node.toml: [clients] is for gateways only",
		gateway + "call = 1": `node.toml:5: unknown key "clients.call": ` +
			`its table takes bytes_per_second, calls, `,
		gateway + "calls = -1":              "node.toml: [clients] calls: give a positive number",
		gateway + "tls_key = 'api.key'":     "node.toml: [clients] tls_certificate, tls_key: set both",
		gateway + "key = [{name = 'shop'}]": `node.toml: [clients] key "shop": sha256: give the digest`,

		gateway + "tls_certificate = 'api.crt'\ntls_key = 'node.toml'": "other users can get at: run chmod 640",
	} {
		dir := t.TempDir()
		require.NoError(t, os.WriteFile(layout.SettingsPath(dir), []byte(text), 0o644))
		require.NoError(t, os.Chmod(layout.SettingsPath(dir), 0o644))
		_, err := layout.ReadSettings(dir)
		require.ErrorContains(t, err, want)
	}
}

func TestLostSlotsAreWholePages(t *testing.T) {
	read := func(ranges string) (layout.Settings, error) {
		dir := t.TempDir()
		text := "listen = '127.0.0.1:1'\nadmin = '127.0.0.1:2'\nlost_slots = " + ranges
		require.NoError(t, os.WriteFile(layout.SettingsPath(dir), []byte(text), 0o644))
		return layout.ReadSettings(dir)
	}
	settings, err := read("[[200, 257], [1, 64], [65, 65]]")
	require.NoError(t, err)
	require.Equal(t, spans.Set[wire.Slot]{{After: 0, Until: 128}, {After: 192, Until: 320}}, settings.LostPages())
	for _, wrong := range []string{"[1, 64]", "[[64]]", "[[0, 64]]", "[[65, 64]]", "[[1, 2, 3]]", "64"} {
		_, err := read(wrong)
		require.ErrorContains(t, err, "lost_slots", wrong)
	}
}

func FuzzParseMember(f *testing.F) {
	f.Add(sig.GenerateKey().Public().String() + "@[::1]:7400")
	f.Fuzz(func(t *testing.T, text string) {
		if m, err := layout.ParseMember(text); err == nil {
			again, err := layout.ParseMember(m.Key.String() + "@" + m.Address)
			require.NoError(t, err)
			require.Equal(t, m, again)
		}
	})
}

// A new folder has only the genesis, and so knows no seat that was added later.
func TestAFolderThatLacksASeatSaysHowToLearnOfIt(t *testing.T) {
	nodes, _, err := create(t, topology)
	require.NoError(t, err)
	genesis, err := os.ReadFile(filepath.Join(nodes, "..", layout.GenesisFile))
	require.NoError(t, err)
	dir := filepath.Join(nodes, "next")
	_, err = layout.CreateNode(dir, layout.NewNode{Address: "c:7400", Genesis: genesis})
	require.NoError(t, err)
	_, err = layout.ReadAs(dir, "storage:4")
	require.ErrorContains(t, err, `copy the file "registry"`)
}
