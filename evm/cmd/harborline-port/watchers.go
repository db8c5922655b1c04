package main

import (
	"bufio"
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/evm/port/watch"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/process/api/keyed"
	"harborline.example/harborline/internal/process/daemon"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/tools/cli"
)

const recordFile, observerDir = "signed.json", "observer"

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

// open fails unless the contract is for this network. Only those who just read may use it in a drill.
func (w *watcher) open(ctx context.Context, onlyReads bool) (*watch.Port, *client.Network, error) {
	n, err := client.LoadNetwork(w.genesis())
	if err == nil && !onlyReads {
		err = watch.CheckReal(n)
	}
	if err != nil {
		return nil, nil, err
	}
	contract, err := w.site.open(ctx)
	if err != nil {
		return nil, nil, err
	}
	state, err := contract.Latest(ctx).State()
	if err != nil {
		return nil, nil, err
	}
	id, err := ethereum.Ask(ctx, contract.Node.ChainID)
	if err := errors.Join(err, durable.MkdirAll(durable.OS, w.folder, 0o755)); err != nil {
		return nil, nil, err
	} else if state.Network != common.Hash(n.ID) {
		return nil, nil, fmt.Errorf("the contract is for the network %x, and %s is that of %s", state.Network[:], w.genesis(), n.ID)
	}
	return &watch.Port{
		Chain: w.chain, Contract: contract, Domain: ethereum.Domain{EthereumID: id.Uint64(), Contract: contract.Address, Network: state.Network},
		Folder: w.folder, Pause: max(w.pause, time.Millisecond), Log: slog.Default(),
	}, n, nil
}

// follow runs an observer of its own, which takes nothing on the executors' word, and reads the port's history from it.
func (w *watcher) follow(ctx context.Context, p *watch.Port) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	child := exec.CommandContext(ctx, self, "observe", w.chain, "--only-log", "--supervised", "--json", "--listen", "127.0.0.1:0",
		"--genesis", w.genesis(), "--folder", filepath.Join(w.folder, observerDir))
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
				group.Go(func() error { return w.followAt(ctx, p, ready.URL) })
			}
		}
		if err := child.Wait(); ctx.Err() == nil {
			return fmt.Errorf("the port's observer has ended: %w", err)
		}
		return nil
	})
	return group.Wait()
}

func (w *watcher) followAt(ctx context.Context, p *watch.Port, url string) error {
	data, err := os.ReadFile(filepath.Join(w.folder, observerDir, layout.ChainGenesisFile))
	if err != nil {
		return err
	}
	inherited, _, err := authority.CutHeirs(data)
	if err != nil {
		return err
	}
	var heirs []app.Account
	for _, h := range inherited {
		heirs = append(heirs, h.Account)
	}
	observer, err := client.NewObserver(url, client.Options{})
	if err != nil {
		return err
	}
	defer observer.Close()
	return p.Follow(ctx, observer, heirs)
}

// serveHealth answers until the server is closed.
func serveHealth(address string, p *watch.Port) (io.Closer, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--admin: %w", err)
	}
	server := daemon.AdminServer(listener.Addr(), prometheus.NewRegistry(), p.Ready)
	go func() { _ = server.Serve(listener) }() // a check that gets no answer has failed
	return server, nil
}

// command completes that of a role.
func (w *watcher) command(cmd *cobra.Command, whose string, run func(context.Context, *watch.Port, *client.Network, *ecdsa.PrivateKey) error) *cobra.Command {
	w.addFlags(cmd)
	readKey := keyFlag(cmd, whose)
	supervised := cmd.Flags().Bool("supervised", false, "exit when standard input closes")
	admin := cmd.Flags().String("admin", "", "an `address` for /readyz, which gives 503 unless it is doing its whole job")
	cmd.Args, cmd.Example = cobra.NoArgs, fmt.Sprintf("  harborline-port %s --key %[1]s.key --folder %[1]s --contract ADDRESS --rpc URL --genesis genesis.json", cmd.Use)
	return cli.Plain(cmd, func(*cli.Invocation, []string) error {
		if *supervised {
			go daemon.ExitWithSupervisor()
		}
		key, err := readKey()
		if err != nil {
			return err
		}
		p, n, err := w.open(cmd.Context(), false)
		if ended = err; err != nil {
			return err
		}
		lock, err := layout.Lock(w.folder)
		if err != nil {
			return err
		}
		defer lock.Close()
		if *admin != "" {
			server, err := serveHealth(*admin, p)
			if err != nil {
				return err
			}
			defer server.Close()
		}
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
			p.Records = []*watch.Record{warden.Record}
			return watch.Together(ctx, warden.Run, func(ctx context.Context) error { return w.follow(ctx, p) })
		})
}

func guardianCommand() *cobra.Command {
	var w watcher
	return w.command(&cobra.Command{Use: "guardian", Short: "Veto each statement that a port's history does not bear out"}, "of the guardian",
		func(ctx context.Context, p *watch.Port, _ *client.Network, key *ecdsa.PrivateKey) error {
			return watch.Together(ctx, func(ctx context.Context) error { return p.Guard(ctx, key) }, func(ctx context.Context) error {
				for ctx.Err() == nil { // whoever can end its observer must not end the guardian
					if err := w.follow(ctx, p); err != nil {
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
		return watch.Together(ctx, relay.Run, func(ctx context.Context) error { return w.follow(ctx, p) })
	})
}
