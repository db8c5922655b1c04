// Command next-release upgrades a loaded network of real processes from this release to a made-up next one, as the manual says.
// That release changes messages, a stored format, a rule of the log and a rule of the chains. With --from it upgrades the last
// release to this one instead. Each role is for a time ahead of all others, and for a time behind them. One chain is left behind
// until the end. It fails if any bundle is refused or aborts, and reports how long they waited.
//
// Run it as "scripts/upgrade next" or "scripts/upgrade last".
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/daemon"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/health"
	"harborline.example/harborline/internal/tools/localnet"
)

const (
	// What the files in testdata store and return.
	newFormat, newResult = "a new stored format", `"a new rule"`
	// Each host has a quarter of each role's nodes, so the loss of one leaves just the quorums.
	hosts = 4
	// patience bounds each wait for the network.
	patience = time.Minute
)

// The second chain has shared executors, and the last is left behind.
var chains = []string{"early", "lodger", "late"}

const lateChain wire.ChainID = 3

func main() {
	rate := flag.Int("rate", 300, "bundles a second")
	from := flag.String("from", "", "the last release's program")
	flag.Parse()
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	work, err := os.MkdirTemp("", "upgrade-next-")
	if err == nil {
		err = run(ctx, work, *from, *rate)
	}
	if stop(); err != nil {
		log.Fatalf("FAILED: %v\nThe network and its logs are in %s", err, work)
	}
	_ = os.RemoveAll(work)
	fmt.Println("PASSED")
}

type trial struct {
	*localnet.Net
	*load
	releases
	ctx       context.Context
	dir       string // the network's folder
	observers []*observer
}

func run(ctx context.Context, work, from string, rate int) error {
	programs, err := build(ctx, work, from)
	t := &trial{load: new(load), releases: programs, ctx: ctx, dir: filepath.Join(work, "net")}
	if err := errors.Join(err, t.create()); err != nil {
		return err
	}
	defer func() {
		for _, node := range t.Nodes {
			node.Kill()
		}
		for _, o := range t.observers {
			o.stop()
		}
	}()
	if err = t.restart(t.this, t.Nodes...); err == nil {
		err = t.begins()
	}
	if err == nil {
		t.Client, err = client.Open(t.GenesisPath, client.Options{})
	}
	if err != nil {
		return err
	}
	defer t.Close()

	t.begin("The old release takes load")
	loading, stop := context.WithCancel(ctx)
	defer stop()
	upgraded := make(chan error, 1)
	go func() {
		defer stop()
		upgraded <- t.upgrade()
	}()
	t.send(loading, rate)
	defer t.report(os.Stdout)
	if err := <-upgraded; err != nil {
		return err
	}
	return t.check(ctx, t.releases)
}

func (t *trial) create() error {
	var accounts []client.PublicKey
	for _, key := range payers() {
		accounts = append(accounts, key.Public())
	}
	var list []layout.Chain
	for _, name := range chains {
		data, err := apps.Genesis("payments", nil, accounts, 1_000_000)
		if err != nil {
			return err
		}
		list = append(list, layout.Chain{Name: name, App: "payments", AppVersion: 1, Genesis: data})
	}
	list[1].Shared = "hosting"
	topology, err := localnet.Shape{Sequencers: 7, Storage: 12, Gateways: hosts, Executors: 3}.Scratch("upgrade", list)
	if err == nil {
		_, err = layout.Create(t.dir, topology)
	}
	if err == nil {
		t.Net, err = localnet.Open(t.dir, "")
	}
	return err
}

// upgrade is what the operators do.
func (t *trial) upgrade() error {
	host := func(number int, program string) func() error {
		return func() error {
			return t.restart(program, t.where(func(id wire.NodeID) bool { return int(id.Index)%hosts == number && id.Chain != lateChain })...)
		}
	}
	const sequencers, storage, gateways, executors = wire.RoleSequencer, wire.RoleStorage, wire.RoleGateway, wire.RoleExecutor
	late := t.where(func(id wire.NodeID) bool { return id.Chain == lateChain })
	for _, step := range []struct {
		name string
		does []func() error
	}{
		{"The sequencers go first", []func() error{t.startObservers, t.only(sequencers)}},
		{"The gateways go last", []func() error{t.only(sequencers, storage, executors), t.stays}},
		{"Storage goes first", []func() error{t.only(storage)}},
		{"The sequencers go last", []func() error{t.only(storage, gateways, executors)}},
		{"The gateways go first", []func() error{t.only(gateways)}},
		{"Storage goes last", []func() error{t.only(sequencers, gateways, executors)}},
		{"The executors go first", []func() error{t.only(executors)}},
		{"Two hosts get the new release", []func() error{host(0, t.next), host(1, t.next)}},
		{"One goes back", []func() error{t.stays, host(1, t.this)}},
		{"Three hosts have it, which is a quorum", []func() error{host(1, t.next), host(2, t.next), t.stays}},
		{"The last host gets it, and the log switches", []func() error{host(3, t.next), t.switches(chains[lateChain-1])}},
		{"Some nodes restart, first with the old program", []func() error{
			func() error { return t.restart(t.this, late[0]) }, t.oldProgramsStop, t.checkObservers, t.switches(chains[lateChain-1]),
		}},
		{"The late owner upgrades", []func() error{
			func() error { return t.restart(t.next, late[0]) }, func() error { return t.restart(t.next, late[1]) },
			func() error { return t.restart(t.next, late[2]) }, t.switches(),
		}},
	} {
		time.Sleep(time.Second)
		t.begin(step.name)
		for _, do := range step.does {
			if err := do(); err != nil {
				return fmt.Errorf("at %q: %w", step.name, err)
			}
		}
	}
	time.Sleep(time.Second)
	return nil
}

// only gives some roles the new program and the others the old one, host by host. Those go back first, so the log never switches.
func (t *trial) only(roles ...wire.Role) func() error {
	return func() error {
		for _, program := range []string{t.this, t.next} {
			for host := range hosts {
				nodes := t.where(func(id wire.NodeID) bool {
					return int(id.Index)%hosts == host && id.Chain != lateChain && slices.Contains(roles, id.Role) == (program == t.next)
				})
				if err := t.restart(program, slices.DeleteFunc(nodes, func(n *localnet.Node) bool { return n.Program == program })...); err != nil {
					return err
				}
			}
		}
		return nil
	}
}

func (t *trial) where(keep func(wire.NodeID) bool) []*localnet.Node {
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(n *localnet.Node) bool { return !keep(n.ID) })
}

// restart stops nodes and starts them with a program, all at once. It returns when the network is whole again.
func (t *trial) restart(program string, nodes ...*localnet.Node) error {
	var each errgroup.Group
	for _, node := range nodes {
		each.Go(func() error {
			if err := node.Stop(); err != nil {
				return err
			}
			node.Program = program
			return node.Start()
		})
	}
	if err := each.Wait(); err != nil {
		return err
	}
	return t.await(func() error {
		for _, node := range t.Nodes {
			if !node.Ready(t.ctx) {
				return fmt.Errorf("%s is not ready", node.Name)
			}
		}
		return nil
	})
}

// await returns once lacking finds nothing, or a node has ended by itself.
func (t *trial) await(lacking func() error) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		for _, node := range t.Nodes {
			if err := node.Failure(); err != nil {
				return err
			}
		}
		if err := lacking(); err == nil || time.Since(began) > patience || t.ctx.Err() != nil {
			return err
		}
	}
}

// rules asks the old release's command line.
func (t *trial) rules() (health.Rules, error) {
	var report health.Report
	said, err := exec.CommandContext(t.ctx, t.this, "status", "--json", "--genesis", t.GenesisPath).Output()
	if len(said) > 0 { // it also fails while the network is busy
		err = json.Unmarshal(said, &report)
	}
	return report.Rules, err
}

// begins waits until the new network has come to the old release's rules, with all its chains.
func (t *trial) begins() error {
	return t.await(func() error {
		rules, err := t.rules()
		if err == nil && rules.Shared != t.thisRules {
			err = fmt.Errorf("the network has not come to its program's rules: %+v", rules)
		}
		return err
	})
}

// stays checks that status shows who is ready, and that there is still a way back after the sequencers have asked twice.
func (t *trial) stays() error {
	time.Sleep(2500 * time.Millisecond)
	return t.await(func() error {
		rules, err := t.rules()
		if err != nil {
			return err
		} else if rules.Log != t.thisRules || t.stores(newFormat) {
			return errors.New("the log has switched, or has stored a new format")
		}
		var waiting []string
		for _, layer := range rules.Next {
			waiting = append(waiting, layer.Waiting...)
		}
		for _, node := range t.where(func(id wire.NodeID) bool { return id.Role != wire.RoleExecutor }) {
			if slices.Contains(waiting, node.Name) != (node.Program == t.this) {
				return fmt.Errorf("status is wrong about %s: it waits for %v", node.Name, waiting)
			}
		}
		return nil
	})
}

// switches waits until the log has the next rules and their stored format, and just these chains are late.
func (t *trial) switches(late ...string) func() error {
	return func() error {
		return t.await(func() error {
			rules, err := t.rules()
			named := slices.EqualFunc(rules.Late, late, func(r health.Readiness, name string) bool { return r.Name == name })
			if err == nil && (rules.Log != t.nextRules || !named || (rules.Shared == t.nextRules) != (len(late) == 0) || t.stores(newFormat) != t.madeUp) {
				err = fmt.Errorf("the switch is not complete: %+v", rules)
			}
			return err
		})
	}
}

// stores reports whether a sequencer has some text in its files.
func (t *trial) stores(text string) (found bool) {
	data := os.DirFS(t.where(func(id wire.NodeID) bool { return id.Role == wire.RoleSequencer })[0].DataDir())
	_ = fs.WalkDir(data, ".", func(path string, _ fs.DirEntry, _ error) error {
		content, _ := fs.ReadFile(data, path) // it may be a folder, or gone
		found = found || bytes.Contains(content, []byte(text))
		return nil
	})
	return found
}

// oldProgramsStop checks that a node which goes back too late says so, for each role.
func (t *trial) oldProgramsStop() error {
	nodes := t.where(func(id wire.NodeID) bool { return id.Index == 1 && id.Chain <= 1 })
	var each errgroup.Group
	for _, node := range nodes {
		each.Go(func() error {
			if err := node.Stop(); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(t.ctx, patience)
			defer cancel()
			old := exec.CommandContext(ctx, t.this, "node", node.Dir)
			if said, _ := old.CombinedOutput(); old.ProcessState.ExitCode() != daemon.ExitForGood || !bytes.Contains(said, []byte("newer release")) {
				return fmt.Errorf("the old program of %s ended with status %d:\n%s", node.Name, old.ProcessState.ExitCode(), said)
			}
			return nil
		})
	}
	if err := each.Wait(); err != nil {
		return err
	}
	return t.restart(t.next, nodes...)
}
