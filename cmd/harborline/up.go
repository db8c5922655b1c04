package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/localnet"
	"harborline.example/harborline/internal/sig"
)

const localBalance = 1_000_000

var (
	localShape = localnet.Shape{Sequencers: 7, Storage: 12, Gateways: 1, Executors: 3}
	// localAccounts are funded on every chain. The first runs the exchange.
	localAccounts = []string{"operator", "alice", "bob", "carol"}
)

func keyPath(dir, account string) string { return filepath.Join(dir, "keys", account+".key") }

func upCommand() *cobra.Command {
	var dir string
	var port int
	cmd := &cobra.Command{
		Use:     "up",
		Short:   "Run a whole network on this machine, or resume it",
		Example: "  harborline up\n  harborline up --dir /tmp/second --port 7600",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := os.Stat(filepath.Join(dir, layout.GenesisFile)); errors.Is(err, fs.ErrNotExist) {
				if err := createLocal(dir, port); err != nil {
					return err
				}
			}
			net, err := localnet.Open(dir, "")
			if err != nil {
				return err
			}
			return net.Run(cmd.Context(), cmd.ErrOrStderr(), func() { greet(cmd, dir, net) })
		},
	}
	cmd.Flags().StringVar(&dir, "dir", localDir, "the network's folder")
	cmd.Flags().IntVar(&port, "port", layout.DefaultFirstPort, "the first port of a new network")
	return cmd
}

// createLocal makes a network with one chain of each application. It builds the folder aside and then moves it
// into place, so that an interruption leaves no half of a network.
func createLocal(dir string, port int) error {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is neither empty nor a network: name another folder with --dir", dir)
	}
	parent := filepath.Dir(filepath.Clean(dir))
	if err := os.MkdirAll(parent, 0o755); err != nil {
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
	topology := localShape.Place("local", chains, func() string { return "127.0.0.1" })
	topology.FirstPort = port
	if _, err := layout.Create(draft, topology); err != nil {
		return err
	}
	for i, account := range localAccounts {
		if err := layout.WriteKey(keyPath(draft, account), keys[i]); err != nil {
			return err
		}
	}
	_ = os.Remove(dir) // it is empty or missing
	return os.Rename(draft, dir)
}

func localChains(accounts []app.Account) (chains []layout.Chain, err error) {
	var all []app.ChainID
	for i := range apps.Names() {
		all = append(all, app.ChainID(i+1))
	}
	for _, name := range apps.Names() {
		application, err := apps.Named(name)
		if err != nil {
			return nil, err
		}
		chain := layout.Chain{Name: name, App: name, AppVersion: application.Version(), Contended: apps.Contended(name)}
		if chain.Genesis, err = apps.Genesis(name, all, accounts, localBalance); err != nil {
			return nil, err
		}
		chains = append(chains, chain)
	}
	return chains, nil
}

func greet(cmd *cobra.Command, dir string, net *localnet.Net) {
	where := ""
	if dir != localDir {
		where = " --dir " + dir
	}
	cmd.Printf(`Harborline is ready, with %d nodes. Ctrl-C stops it.

  API       %s
  genesis   %s
  chains    %v
  accounts  %v, funded on every chain; keys in %s

Send a first bundle from another terminal:

  go run ./cmd/harborline demo%s
`, len(net.Nodes), net.Network.Gateway(0).URL, net.GenesisPath, apps.Names(), localAccounts,
		filepath.Dir(keyPath(dir, "")), where)
}
