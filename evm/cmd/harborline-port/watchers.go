package main

import (
	"bufio"
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/evm/port/watch"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/process/api/keyed"
	"harborline.example/harborline/internal/process/daemon"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/tools/cli"
)

const recordFile = "signed.json"

// watcher is the flags of those who watch both sides.
type watcher struct {
	site
	chain, folder string
	pause         time.Duration
	genesis       func() string
}

func (w *watcher) addFlags(cmd *cobra.Command) {
	w.site.addFlags(cmd)
	w.genesis = genesisFlag(cmd)
	cmd.Flags().StringVar(&w.chain, "chain", port.Name, "the port's chain")
	cmd.Flags().StringVar(&w.folder, "folder", "", "its own folder, for its observer and the statements' leaves")
	cmd.Flags().DurationVar(&w.pause, "pause", 2*time.Second, "the time between two looks at Ethereum")
	need(cmd, "folder")
}

// open fails unless the contract is for this network.
func (w *watcher) open(ctx context.Context) (*watch.Port, *client.Network, error) {
	n, err := client.LoadNetwork(w.genesis())
	if err != nil {
		return nil, nil, err
	}
	contract, err := w.site.open(ctx)
	if err != nil {
		return nil, nil, err
	}
	view := contract.Latest(ctx)
	network := ethereum.Read[common.Hash](view, "network")
	id, err := contract.Node.ChainID(ctx)
	if err := errors.Join(view.Err, err, durable.MkdirAll(durable.OS, w.folder, 0o755)); err != nil {
		return nil, nil, err
	} else if network != common.Hash(n.ID) {
		return nil, nil, fmt.Errorf("the contract is for the network %x, and %s is that of %s", network[:], w.genesis(), n.ID)
	}
	return &watch.Port{
		Chain: w.chain, Contract: contract, Domain: ethereum.Domain{EthereumID: id.Uint64(), Contract: contract.Address, Network: network},
		Folder: w.folder, Pause: max(w.pause, time.Millisecond), Log: slog.Default(),
	}, n, nil
}

// follow runs an observer of its own, which takes nothing on the executors' word, and reads the port's history from it.
func (w *watcher) follow(ctx context.Context, p *watch.Port, oldest uint64) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	child := exec.CommandContext(ctx, self, "observe", w.chain, "--only-log", "--supervised", "--json", "--listen", "127.0.0.1:0",
		"--genesis", w.genesis(), "--folder", filepath.Join(w.folder, "observer"))
	child.Stderr = os.Stderr
	_, inErr := child.StdinPipe() // it ends with this process
	output, outErr := child.StdoutPipe()
	if err := errors.Join(inErr, outErr, child.Start()); err != nil {
		return err
	}
	group.Go(func() error {
		for lines, first := bufio.NewScanner(output), true; lines.Scan(); {
			var ready struct{ URL string }
			if json.Unmarshal(lines.Bytes(), &ready) != nil || ready.URL == "" {
				p.Log.Error("the port's observer has failed", "error", lines.Text())
			} else if first { // it keeps its address when it starts again in a new era
				first = false
				group.Go(func() error { return followAt(ctx, p, ready.URL, oldest) })
			}
		}
		if err := child.Wait(); ctx.Err() == nil {
			return fmt.Errorf("the port's observer has ended: %w", err)
		}
		return nil
	})
	return group.Wait()
}

func followAt(ctx context.Context, p *watch.Port, url string, oldest uint64) error {
	observer, err := client.NewObserver(url, client.Options{})
	if err != nil {
		return err
	}
	defer observer.Close()
	return p.Follow(ctx, observer, oldest)
}

// together ends all with the first that ends.
func together(ctx context.Context, tasks ...func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	for _, task := range tasks {
		group.Go(func() error {
			defer cancel()
			return task(ctx)
		})
	}
	return group.Wait()
}

// command completes that of a role.
func (w *watcher) command(cmd *cobra.Command, whose string, run func(context.Context, *watch.Port, *client.Network, *ecdsa.PrivateKey) error) *cobra.Command {
	w.addFlags(cmd)
	readKey := keyFlag(cmd, whose)
	supervised := cmd.Flags().Bool("supervised", false, "exit when standard input closes")
	cmd.Args, cmd.Example = cobra.NoArgs, fmt.Sprintf("  harborline-port %s --key %[1]s.key --folder %[1]s --contract ADDRESS --rpc URL --genesis genesis.json", cmd.Use)
	return cli.Plain(cmd, func(*cli.Invocation, []string) error {
		if *supervised {
			go daemon.ExitWithSupervisor()
		}
		key, err := readKey()
		if err != nil {
			return err
		}
		p, n, err := w.open(cmd.Context())
		if err != nil {
			return err
		}
		lock, err := layout.Lock(w.folder)
		if err != nil {
			return err
		}
		defer lock.Close()
		ended = run(cmd.Context(), p, n, key)
		return ended
	})
}

func wardenCommand() *cobra.Command {
	var w watcher
	return w.command(&cobra.Command{Use: "warden", Short: "Report Ethereum's deposits to a port, and sign its statements"}, "of the warden",
		func(ctx context.Context, p *watch.Port, n *client.Network, key *ecdsa.PrivateKey) (err error) {
			warden, options := &watch.Warden{Port: p, Key: key}, client.Options{}
			if warden.Record, err = watch.ReadRecord(filepath.Join(w.folder, recordFile)); err != nil {
				return err
			} else if options.APIKey, options.TLS, err = keyed.FromEnvironment(); err != nil {
				return err
			} else if warden.Client, err = client.New(n, options); err != nil {
				return err
			}
			defer warden.Client.Close()
			oldest := warden.Record.Oldest()
			return together(ctx, warden.Run, func(ctx context.Context) error { return w.follow(ctx, p, oldest) })
		})
}

func guardianCommand() *cobra.Command {
	var w watcher
	return w.command(&cobra.Command{Use: "guardian", Short: "Veto each statement that a port's history does not bear out"}, "of the guardian",
		func(ctx context.Context, p *watch.Port, _ *client.Network, key *ecdsa.PrivateKey) error {
			return together(ctx, func(ctx context.Context) error { return p.Guard(ctx, key) }, func(ctx context.Context) error {
				for ctx.Err() == nil { // whoever can end its observer must not end the guardian
					if err := w.follow(ctx, p, math.MaxUint64); err != nil {
						p.Log.Error("every statement is vetoed until the port can be read again", "error", err)
					}
					select {
					case <-ctx.Done():
					case <-time.After(10 * p.Pause):
					}
				}
				return nil
			})
		})
}

func relayCommand() *cobra.Command {
	var w watcher
	cmd := &cobra.Command{Use: "relay", Short: "Bring a port's statements to Ethereum, and claim withdrawals for their tips"}
	leastTip := cmd.Flags().Uint64("least-tip", 0, "claim the withdrawals that tip so many units; without this it claims none")
	return w.command(cmd, "that pays the gas", func(ctx context.Context, p *watch.Port, _ *client.Network, key *ecdsa.PrivateKey) error {
		relay := &watch.Relay{Port: p, Key: key}
		if cmd.Flags().Changed("least-tip") {
			relay.LeastTip = leastTip
		}
		return together(ctx, relay.Run, func(ctx context.Context) error { return w.follow(ctx, p, math.MaxUint64) })
	})
}
