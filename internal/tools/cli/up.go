package cli

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/tools/localnet"
)

// OperatorAccount runs a local network's exchange, and is its one admin.
const OperatorAccount = "operator"

const localBalance = 1_000_000

var (
	localShape = localnet.Shape{Sequencers: 7, Storage: 12, Gateways: 1, Executors: 3}
	// localAccounts are funded on every chain. The first runs the exchange.
	localAccounts = []string{OperatorAccount, "alice", "bob", "carol", FaucetAccount}
)

const firstBundleFile = "first-bundle.toml"

//go:embed first-bundle.toml
var firstBundle []byte

func upCommand() *cobra.Command {
	var port, shared string
	cmd := Local(&cobra.Command{
		Use:     "up",
		Short:   "Run a whole network on this machine, or resume it",
		Example: "  harborline up\n  harborline up --dir /tmp/second --port 7600",
		Args:    cobra.NoArgs,
	}, func(in *Invocation, _ []string) error {
		if _, err := os.Stat(in.genesis); errors.Is(err, fs.ErrNotExist) {
			first, err := strconv.ParseUint(cmp.Or(port, os.Getenv(envPort), strconv.Itoa(layout.DefaultFirstPort)), 10,
				16)
			if err != nil || first == 0 {
				return badInput("a port is a number from 1 to 65535")
			}
			if err := createLocal(in.Dir, int(first), shared); err != nil {
				return err
			}
		}
		net, err := localnet.Open(in.Dir, "")
		if err != nil {
			return err
		}
		// Otherwise the running network's nodes could answer for the new ones, which would seem ready.
		folder, err := layout.Open(net.Nodes[0].Dir)
		if err != nil {
			return err
		}
		if err := folder.Close(); err != nil {
			return err
		}
		ctx, stop := context.WithCancel(in.ctx)
		defer stop()
		if underGoRun() {
			go whenOrphaned(ctx, stop)
		}
		var couriers sync.WaitGroup
		err = net.Run(ctx, in.cmd.ErrOrStderr(), func() {
			in.greet(net)
			couriers.Go(func() { in.carryLocalErrands(ctx) })
		})
		stop()
		couriers.Wait()
		return err
	})
	cmd.Flags().StringVar(&port, "port", "",
		fmt.Sprintf("the first port of a new network (default $%s, or %d)", envPort, layout.DefaultFirstPort))
	cmd.Flags().StringVar(&shared, "shared", "", "run a new network's chains on a `group` of shared executors with this name")
	return cmd
}

func underGoRun() bool { return strings.Contains(os.Args[0], "go-build") }

// parentAtStart is read early, since the parent may be killed while a network is being made.
var parentAtStart = os.Getppid()

// whenOrphaned is for "go run", which leaves its program running if it is killed.
func whenOrphaned(ctx context.Context, do func()) {
	for os.Getppid() == parentAtStart && ctx.Err() == nil {
		time.Sleep(200 * time.Millisecond)
	}
	do()
}

// createLocal makes a network with one chain of each application. It builds the folder aside and then moves it
// into place, so that an interruption leaves no half of a network.
func createLocal(dir string, port int, shared string) error {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is neither empty nor a network: name another folder with --dir", dir)
	}
	parent := filepath.Dir(filepath.Clean(dir))
	if err := durable.MkdirAll(durable.OS, parent, 0o755); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(parent, ".harborline-new-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	var keys []*sig.Key
	var accounts []app.Account
	for i := range localAccounts {
		keys = append(keys, sig.GenerateKey())
		accounts = append(accounts, keys[i].Public())
	}
	chains, err := localChains(accounts)
	if err != nil {
		return err
	}
	for i := range chains {
		chains[i].Shared = shared
	}
	topology := localShape.Place("local", chains, func() string { return "127.0.0.1" })
	topology.FirstPort, topology.Admins = port, accounts[:1]
	network, err := layout.Create(draft, topology)
	if err != nil {
		return err
	}
	if ports := 2 * network.ProcessCount(); !localnet.PortsFree(loopback, port, ports) { // a network keeps its ports
		return fmt.Errorf("a port from %d to %d is in use: choose others with --port", port, port+ports-1)
	}
	for i, account := range localAccounts {
		if err := layout.WriteKey(LocalKeyPath(draft, account), keys[i]); err != nil {
			return err
		}
	}
	if err := durable.WriteFile(localMarkPath(draft), []byte(network.ID.String()), 0o644); err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(draft, firstBundleFile), firstBundle, 0o644); err != nil {
		return err
	}
	_ = os.Remove(dir) // it is empty or missing
	return durable.Rename(durable.OS, draft, filepath.Clean(dir))
}

func localChains(accounts []app.Account) (chains []layout.Chain, err error) {
	var cash, points []app.ChainID
	for i, name := range apps.Names() {
		if apps.HoldsPoints(name) {
			points = append(points, app.ChainID(i+1))
		} else {
			cash = append(cash, app.ChainID(i+1))
		}
	}
	for i, name := range apps.Names() {
		application, err := apps.Named(name)
		if err != nil {
			return nil, err
		}
		chain := layout.Chain{Name: name, App: name, AppVersion: application.Version(), Contended: apps.Contended(name)}
		if chain.Genesis, err = apps.GenesisAmong(name, app.ChainID(i+1), cash, points, accounts, localBalance); err != nil {
			return nil, err
		}
		chain.Genesis = bank.MarkLocal(chain.Genesis)
		chains = append(chains, chain)
	}
	return chains, nil
}

func (in *Invocation) greet(net *localnet.Net) {
	api, bundle := net.Network.Gateway(0).URL, filepath.Join(in.Dir, firstBundleFile)
	ready := map[string]any{
		"ready": true, "nodes": len(net.Nodes), "api": api, "explorer": api + "/", "genesis": net.GenesisPath,
		"chains": apps.Names(), "accounts": localAccounts, "first_bundle": bundle,
	}
	program, where := in.cmd.Root().Name(), ""
	if underGoRun() { // so it may not be installed
		program = "go run ./cmd/harborline"
	}
	if in.Dir != layout.NearestDir() {
		where = " --dir " + shellWord(in.Dir)
	}
	_ = in.Print(ready, func(w io.Writer) {
		fmt.Fprintf(w, `Harborline is ready, with %d nodes. Ctrl-C stops it.

  explorer  %s/
  API       %[2]s
  genesis   %s
  chains    %s
  accounts  %s: funded on each of these chains

From another terminal, send a first bundle, or see one commit and one roll back:

  %s bundle %s%s
  %[6]s demo%[8]s
`, len(net.Nodes), api, net.GenesisPath, someOf(apps.Names()), someOf(localAccounts), program, shellWord(bundle), where)
	})
}

func shellWord(text string) string {
	if !strings.ContainsAny(text, " \t'\"\\$&;|<>()*?[]#~`!{}") {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
