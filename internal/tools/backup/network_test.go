package backup_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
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
	"harborline.example/harborline/internal/tools/backup"
	"harborline.example/harborline/internal/tools/cli"
	"harborline.example/harborline/internal/tools/localnet"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

func TestMain(m *testing.M) {
	roles.RunIfChild()
	os.Exit(m.Run())
}

const chain = "pay"

var alice = sig.NewKey(sig.Seed{1})

func topology(t *testing.T) *layout.Topology {
	data, err := apps.Genesis(payments.Name, []client.ChainID{1}, []client.PublicKey{alice.Public()}, 1_000_000)
	require.NoError(t, err)
	topology, err := localnet.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Executors: 3}.Scratch("backup-test",
		[]layout.Chain{{Name: chain, App: payments.Name, AppVersion: payments.New().Version(), Genesis: data}})
	require.NoError(t, err)
	topology.Admins, topology.LifetimeSeconds = []sig.PublicKey{alice.Public()}, 60
	return topology
}

// network is real processes under load, which keep no sealed segment on their disks.
type network struct {
	*localnet.Net
	t   *testing.T
	dir string

	mu   sync.Mutex
	paid []client.PublicKey
}

func startNetwork(t *testing.T) *network {
	if testing.Short() {
		t.Skip("waits for segments to be archived")
	}
	n := &network{t: t, dir: filepath.Join(t.TempDir(), "net")}
	var err error
	n.Net, err = localnet.Create(n.dir, topology(t))
	require.NoError(t, err)
	for _, node := range n.Nodes {
		if node.ID.Role != wire.RoleGateway {
			node.Settings.Archive = &archive.Settings{Folder: t.TempDir(), Keep: "0", Segment: "32KiB"}
			text, err := toml.Marshal(node.Settings)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(layout.SettingsPath(node.Dir), text, 0o644))
		}
	}
	localnettest.Start(t, n.Net)
	return n
}

func (n *network) client() *client.Client {
	c, err := client.Open(n.GenesisPath, client.Options{RetryFor: time.Minute, Timeout: time.Minute})
	require.NoError(n.t, err)
	n.t.Cleanup(func() { require.NoError(n.t, c.Close()) })
	return c
}

// load pays new accounts until it is stopped.
func (n *network) load() (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var paying sync.WaitGroup
	c := n.client()
	for range 8 {
		paying.Go(func() {
			for ctx.Err() == nil {
				var to client.PublicKey
				_, _ = rand.Read(to[:])
				s, err := client.Build(c.Network(), client.Draft{Legs: []client.Leg{{
					Chain: chain, Method: bank.CallTransfer, Args: bank.Payment{To: to, Amount: 1},
				}}}, alice)
				assert.NoError(n.t, err)
				if outcome, err := c.Submit(ctx, s); err == nil && outcome.Committed() {
					n.mu.Lock()
					n.paid = append(n.paid, to)
					n.mu.Unlock()
				}
			}
		})
	}
	stop = func() {
		cancel()
		paying.Wait()
	}
	n.t.Cleanup(stop)
	return stop
}

func (n *network) confirmed() []client.PublicKey {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.paid)
}

// awaitArchiving waits until each sequencer and executor has archived so many more segments.
func (n *network) awaitArchiving(more int) {
	wanted := map[string]int{}
	archived := func(dir string) int {
		logs, _ := filepath.Glob(filepath.Join(dir, "*/*/*/*.log"))
		histories, _ := filepath.Glob(filepath.Join(dir, "*/*/*/*/*.log"))
		return len(logs) + len(histories)
	}
	for _, node := range n.Nodes {
		if a := node.Settings.Archive; a != nil && node.ID.Role != wire.RoleStorage {
			wanted[a.Folder] = archived(a.Folder) + more
		}
	}
	for dir, want := range wanted {
		require.Eventually(n.t, func() bool { return archived(dir) >= want }, 2*time.Minute, 50*time.Millisecond, dir)
	}
}

// awaitStripes waits until each storage node has archived one. That takes a thousand slots, which are slow on a full machine.
func (n *network) awaitStripes() {
	for _, node := range n.Nodes {
		require.Eventually(n.t, func() bool {
			if node.ID.Role != wire.RoleStorage {
				return true
			}
			stripes, _ := filepath.Glob(filepath.Join(node.Settings.Archive.Folder, "*/*/packs/*/*.stripe"))
			return len(stripes) > 0
		}, 10*time.Minute, 50*time.Millisecond, node.Name)
	}
}

// run gives a command the seed of alice as its input.
func (n *network) run(args ...string) io.Reader {
	root, out := &cobra.Command{Use: "harborline"}, new(bytes.Buffer)
	root.AddCommand(cli.Commands()...)
	seed, _ := alice.Seed().MarshalText()
	root.SetIn(bytes.NewReader(seed))
	root.SetOut(out)
	root.SetErr(out)
	require.Zero(n.t, cli.Execute(n.t.Context(), root, args), "%v: %s", args, out)
	return out
}

// recover starts the restored nodes, and signs the plan for them.
func (n *network) recover() {
	require.NoError(n.t, n.Start())
	require.False(n.t, n.signPlan())
	ctx, cancel := context.WithTimeout(n.t.Context(), 3*time.Minute)
	defer cancel()
	require.NoError(n.t, n.WaitReady(ctx))
}

func (n *network) signPlan(flags ...string) (lossless bool) {
	n.t.Setenv("HARBORLINE_KEYS", n.t.TempDir())
	n.t.Setenv("HARBORLINE_PASSPHRASE", "test")
	n.run("keys", "import", "alice")
	var shown struct {
		Plan struct {
			Slot     json.Number `json:"last_kept_slot"`
			Lossless bool        `json:"lossless"`
		}
	}
	command := append([]string{"recover", "--genesis", n.GenesisPath, "--json"}, flags...)
	require.NoError(n.t, json.NewDecoder(n.run(command...)).Decode(&shown))
	if !shown.Plan.Lossless {
		command = append(command, "--lose-after", shown.Plan.Slot.String())
	}
	n.run(append(command, "--key", "alice")...)
	return shown.Plan.Lossless
}

// requirePaid also has the audit pass.
func (n *network) requirePaid(accounts []client.PublicKey) {
	require.NotEmpty(n.t, accounts)
	c := n.client()
	for some := range slices.Chunk(accounts, 500) {
		var queries []client.Query
		for _, account := range some {
			queries = append(queries, client.Query{Chain: chain, Name: bank.QueryBalance, Args: bank.Holder{Account: account}})
		}
		result, err := c.Read(n.t.Context(), client.ReadOptions{}, queries...)
		require.NoError(n.t, err)
		for _, reading := range result.Readings {
			var b bank.Balance
			require.NoError(n.t, reading.Decode(&b))
			require.EqualValues(n.t, 1, b.Balance)
		}
	}
	n.run("audit", "--genesis", n.GenesisPath)
}

func TestABackupOfALoadedNetworkRestoresWhole(t *testing.T) {
	n := startNetwork(t)
	stop := n.load()
	n.awaitArchiving(2)
	n.awaitStripes()
	before, to := n.confirmed(), filepath.Join(t.TempDir(), "backup")
	n.run("backup", n.dir, to)
	n.awaitArchiving(1)
	n.Kill()
	stop()
	require.NoError(t, os.RemoveAll(n.dir))

	n.run("backup", "--check", to)
	n.run("restore", "--no-archive", to, n.dir)
	n.recover()
	n.requirePaid(before)
	for _, node := range n.Nodes {
		log, err := os.ReadFile(node.LogPath())
		require.NoError(t, err)
		require.NotRegexp(t, "damage|corrupt|cannot be read", string(log), node.Name)
	}
}

func TestABackupIsWholeOnlyIfItsNodeHasShownThatItHasItsPast(t *testing.T) {
	n := startNetwork(t)
	status := func(args ...string) int {
		root := &cobra.Command{Use: "harborline"}
		root.AddCommand(cli.Commands()...)
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		return cli.Execute(t.Context(), root, args)
	}
	whole := func(dir string) bool {
		to := filepath.Join(t.TempDir(), "backup")
		taken := status("backup", dir, to)
		require.DirExists(t, to)
		require.Equal(t, taken, status("backup", "--check", to))
		return taken == 0
	}
	require.True(t, whole(n.dir))
	n.Kill()
	require.True(t, whole(n.dir), "a stopped network")

	for _, role := range []wire.Role{wire.RoleSequencer, wire.RoleStorage, wire.RoleExecutor} {
		node := n.Nodes[slices.IndexFunc(n.Nodes, func(node *localnet.Node) bool { return node.ID.Role == role })]
		require.NoError(t, node.Start())
		require.Eventually(t, func() bool { return !whole(node.Dir) }, time.Minute, 50*time.Millisecond, "%s has started alone", role)
		node.Kill()
		require.NoError(t, os.RemoveAll(layout.DataDir(node.Dir)))
		require.False(t, whole(node.Dir), "%s has no data", role)
	}
}

func TestOnlyADrillIsRestoredBesideTheRunningNodes(t *testing.T) {
	n := startNetwork(t)
	from, to := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "copy")
	_, err := backup.Take(t.Context(), n.dir, from)
	require.NoError(t, err)
	restore := func(part, to string) error {
		return backup.Restore(t.Context(), filepath.Join(from, part), to, backup.Options{Real: true, Patience: time.Minute, Done: ignore})
	}
	require.ErrorIs(t, restore(".", to), backup.ErrRunning)
	for _, node := range n.Nodes {
		require.ErrorIs(t, restore(filepath.Join("nodes", filepath.Base(node.Dir)), to), backup.ErrRunning, node.Name)
	}
	require.NoDirExists(t, to)
	n.run("restore", "--drill", from, to)

	lost := n.Nodes[0]
	lost.Kill()
	require.NoError(t, os.RemoveAll(lost.Dir))
	require.NoError(t, restore(".", n.dir), "the others run in those very folders")
	n.Kill()
	require.NoError(t, restore(".", t.TempDir()))
}
