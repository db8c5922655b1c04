package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/check"
	"harborline.example/harborline/internal/testing/bench/load"
	"harborline.example/harborline/internal/testing/bench/traffic"
	"harborline.example/harborline/internal/testing/bench/workload"
	"harborline.example/harborline/internal/tools/localnet"
)

func shapeOf(w *workload.Workload) localnet.Shape {
	return localnet.Shape{Sequencers: w.Sequencers, Storage: workload.StorageNodes, Gateways: w.Gateways, Executors: workload.ExecutorsPerChain}
}

// scratch returns the topology of a workload's network on this machine.
func scratch(w *workload.Workload, chains []layout.Chain) (*layout.Topology, error) {
	t, err := shapeOf(w).Scratch("bench", chains)
	if err != nil {
		return nil, err
	}
	t.SequencerQuorum, t.StorageQuorum, t.Zones = w.SequencerQuorum, w.StorageQuorum, dealZones(w.Zones, hostsOf(t)...).tables()
	return t, nil
}

func newSource(w *workload.Workload) (*traffic.Generator, error) {
	t, count := w.Traffic, w.Schedule().Count()
	return traffic.New(traffic.Config{
		Seed: uint64(w.Seed), Users: w.Users, UserSkew: w.UserSkew, KeySkew: w.KeySkew, ChainSkew: t.ChainSkew,
		Exchange: w.Chains.Exchange, Cards: w.Chains.Cards, Payments: w.Chains.Payments, Points: w.Chains.Points,
		BundleShare: t.BundleShare, Legs: t.Legs, HotShare: t.HotShare, CrossTradeShare: t.CrossTradeShare,
		FailingShare: t.FailingShare, ResendShare: t.ResendShare, SizeMedian: t.SizeMedian, SizeP99: t.SizeP99,
		EVM: w.Chains.EVM, SwapShare: t.SwapShare, CoinShare: t.CoinShare, TightShare: t.TightShare, RandomArrivals: t.RandomArrivals,
		Payees: w.Payees, Submissions: uint64(count), Reads: uint64(math.Ceil(float64(count) * t.ReadsPerWrite)),
	})
}

// chainsOf lists the traffic's chains with their genesis data.
func chainsOf(source *traffic.Generator) ([]layout.Chain, error) {
	specs := source.Chains()
	chains := make([]layout.Chain, len(specs))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, spec := range specs {
		chain := &chains[i]
		*chain = layout.Chain{Name: spec.Name, App: spec.App, AppVersion: spec.AppVersion, Contended: spec.Contended}
		for _, id := range spec.HoldsFor {
			chain.HoldsFor = append(chain.HoldsFor, specs[id-1].Name)
		}
		group.Go(func() (err error) {
			chain.Genesis, err = source.Genesis(spec.ID)
			return err
		})
	}
	return chains, group.Wait()
}

// TopologyFile is the file in Prepare's folder from which a network is made.
const TopologyFile = "topology.toml"

// Prepare writes a workload's chain genesis files and a topology that places its nodes on a fleet.
func Prepare(w *workload.Workload, dir string, fleet Fleet) error {
	if w.Chains.EVM > 0 {
		return errEVMElsewhere
	}
	source, err := newSource(w)
	if err != nil {
		return err
	}
	if err := fleet.check(w, source); err != nil {
		return err
	}
	chains, err := chainsOf(source)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for i := range chains {
		chain := &chains[i]
		chain.GenesisFile = chain.Name + ".genesis"
		if err := os.WriteFile(filepath.Join(dir, chain.GenesisFile), chain.Genesis, 0o644); err != nil {
			return err
		}
	}
	topology, err := toml.Marshal(fleet.place(w, source, chains))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, TopologyFile), topology, 0o644)
}

// join points the run at a running network, which must have been made for its workload.
func (b *run) join() (err error) {
	if b.workload.Chains.EVM > 0 {
		return errEVMElsewhere
	}
	if len(b.workload.Faults) > 0 {
		return errors.New("faults need a network that the run starts: remove the [[fault]] tables, or --genesis")
	}
	if b.network, err = client.LoadNetwork(b.Genesis); err != nil {
		return err
	}
	// The quietest chain's data depends on all that the others' does, and takes the fewest keys to make.
	chains := b.source.Chains()
	last := chains[len(chains)-1].ID
	data, err := b.source.Genesis(last)
	if err != nil {
		return err
	}
	for _, chain := range chains {
		id, _ := b.network.ChainNamed(chain.Name)
		if id != chain.ID || (id == last && b.network.Chain(id).Genesis != wire.ChainGenesisDigest(data)) {
			return fmt.Errorf("%s does not have this workload's %s as chain %d: "+
				"make the network from what harborline-bench prepare writes for the workload",
				b.Genesis, chain.Name, chain.ID)
		}
	}
	return nil
}

// fresh reports whether this run will be all that the chains have ever done, which replaying them needs.
func (b *run) fresh(ctx context.Context, in load.Inspector) (bool, error) {
	if b.local != nil || b.guest() {
		return true, nil
	}
	if b.Part.Of > 1 && b.Meet == "" {
		b.notes = append(b.notes,
			fmt.Sprintf("one part cannot check %s, %s or %s, and checks %s against its own outcomes only: see --meet",
				check.SerialReplay, check.FinalReads, check.ValueConserved, check.FreshReads))
		return false, nil
	}
	if used, err := in.Used(ctx); !used || err != nil {
		return err == nil, err
	}
	return false, errors.New("the chains have been used, and the workload's calls are valid only from their genesis: " +
		"make a new network for each run")
}
