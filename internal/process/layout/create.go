package layout

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/protocol/wire"
)

// Create makes the genesis in dir, which must be missing or empty, and a key and a folder for each node that has
// not made its own.
func Create(dir string, t *Topology) (*wire.Network, error) {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty: name a new folder", dir)
	}
	p, err := newPlan(t)
	if err != nil {
		return nil, err
	}
	network, err := wire.NewNetwork(&p.genesis)
	if err != nil {
		return nil, err
	}
	genesis, err := encodeGenesis(&p.genesis)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(32)
	for _, id := range network.Nodes() {
		folder, ours := p.folders[network.Member(id).Key]
		if !ours || (id.Role == wire.RoleExecutor && t.Chains[id.Chain-1].Shared != "") {
			continue
		}
		if folder.genesis = genesis; id.Role == wire.RoleExecutor {
			folder.chainGenesis = t.Chains[id.Chain-1].Genesis
			if folder.chainGenesis == nil {
				folder.chainGenesis = []byte{} // empty data needs its file too
			}
		}
		group.Go(func() error { return folder.write(NodeDir(dir, network, id)) })
	}
	hosts := map[string][]string{}
	for _, shared := range t.Shared {
		hosts[shared.Name] = shared.Executors
		for i, member := range p.shared[shared.Name] {
			if folder, ours := p.folders[member.Key]; ours {
				folder.genesis, folder.settings.Shared = genesis, true
				group.Go(func() error { return writeShared(SharedDir(dir, shared.Name, i), folder, t, shared.Name) })
			}
		}
	}
	for _, chain := range t.Chains {
		if slices.ContainsFunc(slices.Concat(chain.Executors, hosts[chain.Shared]), hasOwnKey) {
			group.Go(func() error { return writeChainGenesis(ChainDir(dir, chain.Name), chain.Genesis) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if t.Kubernetes != nil {
		if err := t.Kubernetes.write(dir); err != nil {
			return nil, err
		}
	}
	// This file comes last, and so marks a network that is whole.
	return network, durable.WriteFile(filepath.Join(dir, GenesisFile), genesis, 0o644)
}

func writeShared(dir string, folder *draftFolder, t *Topology, group string) error {
	err := folder.write(dir)
	for i := 0; i < len(t.Chains) && err == nil; i++ {
		if chain := &t.Chains[i]; chain.Shared == group {
			err = writeChainGenesis(SeatDir(dir, chain.Name), chain.Genesis)
		}
	}
	return err
}

// writeChainGenesis leaves a chain's genesis data for the executors that made their own folders.
func writeChainGenesis(dir string, data []byte) error {
	if err := durable.MkdirAll(durable.OS, dir, 0o755); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, ChainGenesisFile), data, 0o644)
}

// NodeDir is a node's folder in a network's.
func NodeDir(dir string, network *wire.Network, id wire.NodeID) string {
	return filepath.Join(dir, nodesDir, strings.ReplaceAll(network.Name(id), ":", "-"))
}

// DrillGenesis returns the genesis file of a drill on a network.
func DrillGenesis(n *wire.Network) ([]byte, error) {
	g := *n.Genesis
	g.Drill = true
	return encodeGenesis(&g)
}

func encodeGenesis(g *wire.Genesis) ([]byte, error) { return json.MarshalIndent(g, "", "  ") }
