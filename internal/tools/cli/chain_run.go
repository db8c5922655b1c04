package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/daemon"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/localnet"
)

// The pace at which executors are looked after: until they are ready, and from then on.
const tendStarting, tendRunning = 50 * time.Millisecond, time.Second

// stopPatience is how long Ctrl-C waits for an application that may be looping. A killed executor loses nothing.
const stopPatience = 3 * time.Second

func chainRunCommand() *cobra.Command {
	var r registration
	cmd := Online(&cobra.Command{
		Use:   "run NAME",
		Short: "Build a chain, register it if it is new, and run its executors until Ctrl-C",
		Long: "Build a chain, register it if it is new, and run those of its executors whose folders are here until " +
			"Ctrl-C.\nIt shows where the application panics or loops, starts an executor again that crashes, and " +
			"follows replacements.\nIt also carries the chain's errands. The settings apply to a new chain only.",
		Example: "  harborline chain run tickets\n  harborline chain run pool --module examples/pool --contended\n" +
			"  harborline chain run shop-2 --module shop --shared shops",
		Args: cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		args[0] = withoutSlash(args[0])
		return r.run(in, args[0], func(ctx context.Context, c *crew) error {
			if err := c.greet(); err != nil {
				return err
			}
			in.courierOf(in.client, args[0]).Run(ctx)
			return nil
		})
	})
	r.addKeyFlag(cmd)
	r.addFirstFlags(cmd)
	r.source.addFlags(cmd)
	cmd.Flags().StringVar(&r.shared, "shared", "", sharedUsage)
	return cmd
}

// run registers a chain if it is new, and runs its executors. guest begins once they are ready, and its failure is their end.
func (r *registration) run(in *Invocation, name string, guest func(context.Context, *crew) error) error {
	n := in.client.Network()
	if err := checkChainName(name); err != nil {
		return err
	}
	if _, err := in.client.Refresh(in.ctx); err != nil {
		return err
	}
	folder := layout.ChainDir(home(in), name)
	before, _ := os.ReadFile(filepath.Join(folder, name))
	program, err := r.build(in, name, folder)
	if _, listed := n.ChainNamed(name); err == nil && !listed {
		err = r.register(in, name, program)
	} else if after, _ := os.ReadFile(filepath.Join(folder, name)); !bytes.Equal(before, after) && before != nil {
		in.note(
			"The program has changed. If a call that has run would now end otherwise, make that a new version " +
				"(chain upgrade):\nan executor that replays such a call stops.")
	}
	if err != nil {
		return err
	}
	id, _ := n.ChainNamed(name)
	open := func() error { return r.openIfClosed(in, name) }
	c := &crew{in: in, chain: id, program: program, guest: guest, open: open, nodes: map[sig.PublicKey]*localnet.Node{}}
	return errors.Join(c.run(newDebugger(in, name)), c.stop())
}

// crew is a chain's executors on this machine.
type crew struct {
	in      *Invocation
	chain   wire.ChainID
	program string
	nodes   map[sig.PublicKey]*localnet.Node
	guest   func(context.Context, *crew) error
	open    func() error // comes once they are ready
	ready   bool         // they all have been
}

func (c *crew) name() string { return c.in.client.Network().Chain(c.chain).Name }

func (c *crew) net() *localnet.Net { return &localnet.Net{Nodes: slices.Collect(maps.Values(c.nodes))} }

func (c *crew) stop() error {
	kill := time.AfterFunc(stopPatience, c.net().Kill)
	if err := c.net().Stop(); kill.Stop() && c.ready {
		return err
	}
	return nil
}

func (c *crew) run(debug *debugger) error {
	group, ctx := errgroup.WithContext(c.in.ctx)
	group.Go(func() error {
		return c.tend(ctx, debug, func() error {
			if err := c.open(); err != nil {
				return err
			}
			group.Go(func() error { return c.guest(ctx, c) })
			return nil
		})
	})
	return group.Wait()
}

func (c *crew) tend(ctx context.Context, debug *debugger, onReady func() error) error {
	for pause := tendStarting; ctx.Err() == nil; {
		if err := errors.Join(c.followRegistry(), c.restart()); err != nil {
			return err
		}
		if !c.ready && !slices.ContainsFunc(c.net().Nodes, func(n *localnet.Node) bool { return !n.Serves(ctx, c.name()) }) {
			c.ready, pause = true, tendRunning
			if err := onReady(); err != nil {
				return err
			}
		}
		debug.look(c.net().Nodes)
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
	return nil
}

// followRegistry stops the executors that it no longer lists, and starts those that it does. A shared one may run already, and
// goes on while any chain lists it.
func (c *crew) followRegistry() error {
	n := c.in.client.Network().Clone()
	for key, node := range c.nodes {
		if _, listed := n.Seat(key); !listed {
			node.Kill()
			delete(c.nodes, key)
			if err := layout.EraseKey(node.Dir); err != nil {
				return err
			}
			c.in.note("%s has been replaced.", node.Name)
		}
	}
	for _, id := range n.Executors(c.chain).Nodes {
		key := n.Member(id).Key
		if node := c.nodes[key]; node != nil {
			if err := adopt(node); err != nil {
				return err
			}
			continue
		} else if _, here := layout.Find(home(c.in), n, id); !here {
			continue
		}
		node, err := localnet.OpenNode(home(c.in), n, id)
		if err != nil {
			return err
		}
		node.Program, c.nodes[key] = c.program, node
		if node.Settings.Shared {
			if err = adopt(node); err == nil && node.PID() == 0 {
				c.in.note("%s runs already, with the program that it was started with. To change that, stop the command that runs it.", node.Name)
			}
		} else if layout.InUse(node.Dir) { // whatever answers at its address would pass for this program
			err = badInput("%s runs already. Stop the command that runs it, or give your chain another name", node.Name)
		} else {
			err = node.Start()
		}
		if err != nil {
			return err
		}
	}
	if len(c.nodes) == 0 {
		return badInput("no executor of %s has its folder in %s", n.Chain(c.chain).Name, home(c.in))
	}
	return nil
}

// adopt starts a shared executor that nobody runs. After a failure of its own, that is left to restart.
func adopt(node *localnet.Node) error {
	if !node.Settings.Shared || node.PID() != 0 || node.Failure() != nil || layout.InUse(node.Dir) {
		return nil
	}
	return node.Start()
}

// restart returns the failure of an executor that ended before all were ready, or for good.
func (c *crew) restart() error {
	for key, node := range c.nodes {
		switch failure := node.Failure(); {
		case failure == nil:
		case c.replaced(key):
		case node.Settings.Shared && node.ExitStatus() == 1 && layout.InUse(node.Dir): // another command has been quicker
			node.Forget()
		case !c.ready || node.ExitStatus() == daemon.ExitForGood:
			return failure
		default:
			c.in.note("%v\nStarting it again.", errors.Join(failure, node.Start()))
		}
	}
	return nil
}

// replaced asks afresh, since an executor may hear of its replacement before this process does.
func (c *crew) replaced(key sig.PublicKey) bool {
	_, _ = c.in.client.Refresh(c.in.ctx) // without an answer, the registry that is known has to do
	_, listed := c.in.client.Network().Seat(key)
	return !listed
}

func (c *crew) greet() error {
	name := c.name()
	return c.in.Print(map[string]any{"ready": true, "chain": name, "id": c.chain, "executors": len(c.nodes)},
		func(w io.Writer) {
			fmt.Fprintf(w, "%s is ready as chain %d, with %d executors. Ctrl-C stops them.\n",
				name, c.chain, len(c.nodes))
			fmt.Fprintf(w, "See its calls with: harborline describe %s\n", name)
		})
}
