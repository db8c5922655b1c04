package archive_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/archive"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/roles"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/audit"
	"harborline.example/harborline/internal/tools/cli"
	"harborline.example/harborline/internal/tools/localnet"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

func TestMain(m *testing.M) {
	roles.RunIfChild()
	os.Exit(m.Run())
}

const (
	chain     = "pay"
	transfers = 200
)

var alice = sig.NewKey(sig.Seed{1})

// network is real processes that keep no sealed segment on their disks.
type network struct {
	*localnet.Net
	t testing.TB
	c *client.Client
}

func startNetwork(t *testing.T, s archive.Settings) *network {
	if testing.Short() {
		t.Skip("waits for segments to be archived")
	}
	s.Keep, s.Segment, s.AcceptSharedLoss = "0", "4KiB", true
	n := startArchiving(t, s, wire.RoleStorage, wire.RoleSequencer)
	n.transfer(transfers)
	n.awaitArchived()
	return n
}

// startArchiving gives the nodes of some roles an archive.
func startArchiving(t testing.TB, s archive.Settings, archiving ...wire.Role) *network {
	data, err := apps.Genesis(payments.Name, []client.ChainID{1}, []client.PublicKey{alice.Public()}, 1_000_000)
	require.NoError(t, err)
	topology, err := localnet.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Executors: 3}.Scratch("archive-test",
		[]layout.Chain{{Name: chain, App: payments.Name, AppVersion: payments.New().Version(), Genesis: data}})
	require.NoError(t, err)
	n := &network{t: t}
	n.Net, err = localnet.Create(filepath.Join(t.TempDir(), "net"), topology)
	require.NoError(t, err)
	t.Cleanup(n.Kill)
	for _, node := range n.of(archiving...) {
		node.Settings.Archive = &s
		text, err := toml.Marshal(node.Settings)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(layout.SettingsPath(node.Dir), text, 0o644))
	}
	n.start(n.Nodes...)
	n.c, err = client.Open(n.GenesisPath, client.Options{RetryFor: 20 * time.Second, Timeout: 30 * time.Second})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.c.Close()) })
	return n
}

func (n *network) of(kinds ...wire.Role) (nodes []*localnet.Node) {
	for _, node := range n.Nodes {
		if slices.Contains(kinds, node.ID.Role) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (n *network) start(nodes ...*localnet.Node) {
	for _, node := range nodes {
		require.NoError(n.t, node.Start())
	}
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	require.NoError(n.t, n.WaitReady(ctx))
}

func (n *network) wipe(nodes ...*localnet.Node) {
	for _, node := range nodes {
		node.Kill()
		require.NoError(n.t, os.RemoveAll(node.DataDir()))
	}
	n.start(nodes...)
}

func (n *network) transfer(count int) {
	for i := range count {
		s, err := client.Build(n.Network, client.Draft{Legs: []client.Leg{{
			Chain: chain, Method: bank.CallTransfer, Args: bank.Payment{To: sig.PublicKey{byte(i), 1}, Amount: 1},
		}}}, alice)
		require.NoError(n.t, err)
		outcome, err := n.c.Submit(n.t.Context(), s)
		require.NoError(n.t, err)
		require.True(n.t, outcome.Committed())
	}
}

// awaitArchived sends transfers until each segment that is on a disk now has gone, to the archive or into a pack.
func (n *network) awaitArchived() {
	var files []string
	for role, log := range map[wire.Role]string{wire.RoleStorage: "shards", wire.RoleSequencer: "slots"} {
		for _, node := range n.of(role) {
			own, _ := filepath.Glob(filepath.Join(node.DataDir(), log, "*.log"))
			require.NotEmpty(n.t, own)
			files = append(files, own...)
		}
	}
	for until := time.Now().Add(10 * time.Minute); len(files) > 0; n.transfer(10) {
		require.True(n.t, time.Now().Before(until), "these stay: %v", files)
		files = slices.DeleteFunc(files, func(file string) bool {
			_, err := os.Stat(file)
			return err != nil
		})
	}
}

// roots returns those of the first transfers, once every executor has the same.
func (n *network) roots() (roots []client.SlotRoot) {
	require.Eventually(n.t, func() bool {
		all, err := n.c.AllRoots(n.t.Context(), chain, 1, transfers)
		for _, r := range all {
			if r == nil || len(r.Roots) < transfers || r.Roots[transfers-1] != all[0].Roots[transfers-1] {
				return false
			}
			roots = r.Roots
		}
		return err == nil
	}, time.Minute, 50*time.Millisecond)
	return roots
}

func (n *network) audit(wantExit int, args ...string) (r audit.Report) {
	root, out := &cobra.Command{Use: "harborline"}, new(bytes.Buffer)
	root.AddCommand(cli.Commands()...)
	root.SetOut(out)
	exit := cli.Execute(n.t.Context(), root, append([]string{"audit", "--json", "--genesis", n.GenesisPath}, args...))
	require.Equal(n.t, wantExit, exit, out.String())
	require.NoError(n.t, json.Unmarshal(out.Bytes(), &r))
	return r
}

// survives wipes a node of each kind, and all of the chain's executors. Then it takes the archive away for a while.
func (n *network) survives(takeAway func() (bringBack func())) {
	roots := n.roots()
	n.wipe(n.of(wire.RoleExecutor)...)
	require.Equal(n.t, roots, n.roots())
	n.wipe(n.of(wire.RoleStorage)[1], n.of(wire.RoleSequencer)[2])

	bringBack := takeAway()
	n.transfer(transfers / 2)
	storage, sequencer := n.of(wire.RoleStorage), n.of(wire.RoleSequencer)[0]
	for _, node := range []*localnet.Node{storage[0], sequencer} {
		require.NoError(n.t, node.Stop())
		require.NoError(n.t, node.Start())
	}
	// Every batch then needs the receipt of the restarted storage node, and the vote of the restarted sequencer.
	others := []*localnet.Node{storage[3], n.of(wire.RoleSequencer)[3]}
	for _, node := range others {
		require.NoError(n.t, node.Stop())
	}
	n.transfer(transfers / 2)
	for _, node := range []*localnet.Node{storage[0], sequencer} {
		require.False(n.t, node.Ready(n.t.Context()), "%s cannot tell what its archive has", node.Name)
	}
	bringBack()
	n.start(others...)
	n.awaitArchived()
	require.GreaterOrEqual(n.t, int(n.audit(0).Batches), 2*transfers)
}

func TestANetworkOnABucket(t *testing.T) {
	t.Parallel()
	s, server := archive.StartServer(t, localnettest.Ports(t))
	startNetwork(t, s).survives(func() func() { return localnettest.Freeze(t, server.Pid) })
}

func TestANetworkOnAFolder(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	n := startNetwork(t, archive.Settings{Folder: dir})
	n.survives(func() func() {
		require.NoError(t, os.Rename(dir, dir+".away"))
		return func() { require.NoError(t, os.Rename(dir+".away", dir)) }
	})

	files, err := fs.Glob(os.DirFS(dir), "*/storage-*/packs/*/*.stripe")
	require.NoError(t, err)
	require.NotEmpty(t, files)
	invert := func() {
		for _, file := range files {
			data, err := os.ReadFile(filepath.Join(dir, file))
			require.NoError(t, err)
			for i := range data {
				data[i] ^= 0xff
			}
			require.NoError(t, os.WriteFile(filepath.Join(dir, file), data, 0o600))
		}
	}
	for _, node := range n.of(wire.RoleStorage) { // so that it forgets what it has read, and mends nothing meanwhile
		require.NoError(t, node.Stop())
	}
	invert()
	for _, node := range n.of(wire.RoleStorage) {
		require.NoError(t, node.Start())
	}
	n.transfer(1) // a node that has met the damage is rightly not ready, but takes part
	failed := n.audit(6, "--timeout", "2s", "--parallel", "64")
	require.Len(t, failed.Problems, audit.MaxProblems)
	require.Equal(t, audit.Unreadable, failed.Problems[0].Kind)
	invert()
	n.transfer(10)
	require.True(t, n.audit(0).Sound)
	n.start() // all get ready again by themselves
}
