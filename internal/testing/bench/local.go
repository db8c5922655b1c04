package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/harborline/internal/testing/bench/fault"
	"harborline.example/harborline/internal/testing/bench/phases"
	"harborline.example/harborline/internal/testing/bench/proc"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/result"
	"harborline.example/harborline/internal/tools/localnet"
)

const (
	readyPatience = 5 * time.Minute
	// machine names, among the profiles, one of all processes and the kernel. It covers up to longestPerf.
	machine     = "machine"
	longestPerf = 10 * time.Second
)

// localRun is the part of a run that needs the network to be its own: faults, costs, logs and profiles.
type localRun struct {
	*run
	dir       string
	net       *localnet.Net
	servers   []string // the address of each EVM chain's
	faults    *fault.Injector
	meter     *meter
	grown     map[string]int64 // bytes on disk by role, less those at the start
	bytes     result.Bytes
	pids      map[string]int
	exited    []*localnet.Node
	profiled  []string
	profiles  sync.WaitGroup
	removing  sync.WaitGroup
	perfError error
	steps     []phases.Node
}

// open starts the network. Call close whatever it returns.
func (l *localRun) open(ctx context.Context) (err error) {
	for _, name := range l.Profiles {
		nodes := l.workload.Select(name)
		if len(nodes) == 0 && name != result.Generator && name != machine && name != stepsProfile {
			return fmt.Errorf("cannot profile %q: name a node or group such as gateway:0, %s, %s or %s", name,
				result.Generator, machine, stepsProfile)
		}
		l.profiled = append(l.profiled, nodes...)
	}
	chains, err := chainsOf(l.source)
	if err != nil {
		return err
	}
	share(chains, l.source, int(cmp.Or(l.SharedGroups, l.workload.SharedGroups)))
	if _, ofEVM := l.workload.Split(); ofEVM.Chains.EVM > 0 {
		if l.evm, err = l.NewEVM(ctx, ofEVM, l.source); err != nil {
			return err
		}
		more, err := l.evm.Chains()
		if err != nil {
			return err
		}
		chains = append(chains, more...)
	}
	topology, err := scratch(l.workload, chains)
	if err != nil {
		return err
	}
	topology.SlotMicros = l.SlotMicros
	if err := topology.Check(); err != nil {
		return err
	}
	if l.dir, err = os.MkdirTemp(l.Dir, "harborline-bench-"); err != nil {
		return err
	}
	if l.dir, err = filepath.Abs(l.dir); err != nil {
		return err
	}
	if l.net, err = localnet.Create(filepath.Join(l.dir, "network"), topology); err != nil {
		return err
	}
	l.network = l.net.Network
	if err := l.configure(); err != nil {
		return err
	}
	members := *l.net
	if err := l.addServers(); err != nil {
		return err
	}
	if l.faults, err = fault.New(l.workload, l.net, l.dir, l.log); err != nil {
		return err
	}
	l.log("starting %d nodes in %s", len(l.net.Nodes), l.dir)
	ctx, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	for _, nodes := range []*localnet.Net{&members, l.net} { // the servers are clients of the others
		if err := nodes.Start(); err != nil {
			return err
		}
		if err := nodes.WaitReady(ctx); err != nil {
			return err
		}
	}
	l.grown = map[string]int64{}
	l.addDisks(-1)
	l.addBytes(ctx, -1)
	return nil
}

func (l *localRun) addDisks(sign int64) {
	for _, node := range l.net.Nodes {
		l.grown[record.RoleOf(node.ID)] += sign * proc.DiskBytes(node.DataDir())
	}
}

func (l *localRun) measureDisks() { l.addDisks(+1) }

func (l *localRun) beginLoad(ctx context.Context, start time.Time) {
	l.pids = map[string]int{result.Generator: os.Getpid()}
	for _, node := range l.net.Nodes {
		l.pids[node.Name] = node.PID()
	}
	l.faults.Start(ctx, start)
	l.meter = startMeter(l.net.Nodes, start, result.IntervalOf(l.workload.Duration()))
	for _, name := range l.profiled {
		l.profile(name, func(file *os.File) error {
			seconds := math.Ceil(l.workload.Duration().Seconds())
			ctx, cancel := context.WithTimeout(ctx, l.workload.Duration()+drainPatience)
			defer cancel()
			data, err := proc.Get(ctx, l.net.Node(name).AdminURL(),
				fmt.Sprint("/debug/pprof/profile?seconds=", seconds))
			if err == nil {
				_, err = file.Write(data)
			}
			return err
		})
	}
	if slices.Contains(l.Profiles, machine) {
		l.profiles.Go(func() { l.perfError = l.profileMachine(ctx, start) })
	}
	if slices.Contains(l.Profiles, stepsProfile) {
		l.profiles.Go(func() {
			var err error
			if l.steps, err = l.profileSteps(ctx, start); err != nil {
				l.log("%v", err)
			}
		})
	}
	if slices.Contains(l.Profiles, result.Generator) {
		l.profile(result.Generator, func(file *os.File) error {
			if err := pprof.StartCPUProfile(file); err != nil {
				return err
			}
			defer pprof.StopCPUProfile()
			select {
			case <-ctx.Done():
			case <-time.After(l.workload.Duration()):
			}
			return nil
		})
	}
}

func (l *localRun) profile(name string, take func(*os.File) error) {
	l.profiles.Go(func() {
		file, err := l.createOutput(name, ".pprof")
		if err == nil {
			err = errors.Join(take(file), file.Close())
		}
		if err != nil {
			l.log("no profile of %s: %v", name, err)
		}
	})
}

// profileMachine runs perf in the middle of the load.
func (l *localRun) profileMachine(ctx context.Context, start time.Time) error {
	if err := os.MkdirAll(l.outDir(), 0o755); err != nil {
		return err
	}
	length := min(l.workload.Duration()/2, longestPerf)
	select {
	case <-ctx.Done():
		return nil
	case <-time.After(time.Until(start) + (l.workload.Duration()-length)/2):
	}
	output, err := exec.CommandContext(ctx, "perf", "record", "--all-cpus", "-g", "--freq=499", "--no-buildid",
		"--output", filepath.Join(l.outDir(), "perf.data"), "sleep", fmt.Sprint(length.Seconds())).CombinedOutput()
	if err != nil {
		return fmt.Errorf("no profile of the machine: %w: %s", err, output)
	}
	return nil
}

func (l *localRun) outDir() string { return cmp.Or(l.Out, l.dir+"-out") }

func (l *localRun) createOutput(node, extension string) (*os.File, error) {
	if err := os.MkdirAll(l.outDir(), 0o755); err != nil {
		return nil, err
	}
	return os.Create(filepath.Join(l.outDir(), strings.ReplaceAll(node, ":", "-")+extension))
}

func (l *localRun) endLoad() {
	l.meter.stop()
	l.faults.Settle()
	l.noteExits()
}

// noteExits fails the run for each node that has ended unasked since the last call.
func (l *localRun) noteExits() {
	for _, node := range l.net.Nodes {
		if err := node.Failure(); err != nil && !slices.Contains(l.exited, node) {
			l.exited = append(l.exited, node)
			l.log("%s has ended unasked", node.Name)
			l.fail(err)
		}
	}
}

// finish ends the network, so that the checks have the machine to themselves, and returns what was done to it.
func (l *localRun) finish() []record.Outage {
	l.profiles.Wait()
	l.fail(l.perfError)
	l.meter.wait()
	l.fail(l.faults.Stop())
	l.noteExits()
	if l.KeepLogs {
		l.fail(l.saveMetrics())
	}
	l.net.Kill()
	for _, node := range l.net.Nodes {
		l.removing.Go(func() { _ = os.RemoveAll(node.DataDir()) }) // close reports what is left
	}
	return l.faults.Outages()
}

func (l *localRun) addCost(r *result.Result) {
	if l.meter.err != nil {
		l.notes = append(l.notes, fmt.Sprintf("CPU and memory were not measured: %v", l.meter.err))
	}
	r.AddCost(l.workload.Duration(), l.meter.all, l.meter.roles, l.grown)
	r.AddBytes(l.bytes)
	r.AddPacks(l.workload.Duration(), l.meter.packs)
	r.PIDs, r.Steps = l.pids, phases.Of(l.steps)
	r.AddSamples(l.workload.Duration(), slices.Concat(l.meter.memory, l.meter.keys))
}

func (l *localRun) save(node *localnet.Node, extension string, data []byte) error {
	file, err := l.createOutput(node.Name, extension)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

func (l *localRun) saveMetrics() (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), drainPatience)
	defer cancel()
	for _, node := range l.net.Nodes {
		if page, unreachable := proc.Get(ctx, node.AdminURL(), "/metrics?chain=*"); unreachable == nil {
			err = errors.Join(err, l.save(node, ".metrics", page))
		}
	}
	return err
}

// close stops whatever open started, and removes its data. It keeps the logs of a run that failed by itself.
func (l *localRun) close(ctx context.Context, r *result.Result) (err error) {
	if l.faults != nil {
		_ = l.faults.Stop() // finish reports these, unless the run was cut short
	}
	if l.net != nil {
		l.net.Kill()
		l.profiles.Wait()
		keep := l.KeepLogs || ctx.Err() == nil && (r == nil || !r.Passed())
		for _, node := range l.net.Nodes {
			if log, _ := os.ReadFile(node.LogPath()); keep && len(log) > 0 {
				err = errors.Join(err, l.save(node, ".log", log))
			}
		}
		if _, missing := os.Stat(l.outDir()); missing == nil && (keep || len(l.Profiles) > 0) {
			l.log("logs and profiles are in %s", l.outDir())
			if r != nil {
				r.Notes = append(r.Notes, "logs and profiles are in "+l.outDir())
			}
		}
	}
	l.removing.Wait()
	return errors.Join(err, os.RemoveAll(l.dir))
}
