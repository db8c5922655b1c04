// Package layout is a network on disk: the topology that describes it, and the folders that are made from that.
//
//	genesis.json            all that a client needs
//	nodes/storage-4/        one folder for each node, complete in itself
//	    node.toml           its seat and where it listens
//	    node.key            its private key
//	    genesis.json
//	    chain-genesis       executors only: the application's genesis data
//	    data/               everything that the node writes
//	    registry            executors that the genesis does not list: the proven changes that seat them
//	chains/tickets/         such executors' folders, each named after its key
//	registry                the proven changes, as "harborline chain" last saw them
package layout

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/tomlfile"
)

// Topology says which node runs on which host. A host may be named many times.
type Topology struct {
	Name string `toml:"name"`
	// FirstPort starts the ports that each host's nodes take, two each and three for a gateway.
	FirstPort  int      `toml:"first_port"`
	Gateways   []string `toml:"gateways"`
	Sequencers []string `toml:"sequencers"`
	Storage    []string `toml:"storage"`
	Chains     []Chain  `toml:"chain"`
	// Admins approve new chains: AdminThreshold of them, or else a majority. Without any, no chain can be added.
	Admins         []sig.PublicKey `toml:"admins,omitempty"`
	AdminThreshold uint8           `toml:"admin_threshold,omitempty"`
	// SlotMicros, if set, replaces the default of wire.Params.
	SlotMicros uint32 `toml:"slot_micros,omitempty"`
}

// Chain is one chain of a topology.
type Chain struct {
	Name       string   `toml:"name"`
	App        string   `toml:"app"`
	AppVersion uint32   `toml:"app_version"`
	Executors  []string `toml:"executors"`
	Contended  bool     `toml:"contended,omitempty"`
	HoldsFor   []string `toml:"holds_for,omitempty"`
	// Owner may change the chain. Without one, the admins may.
	Owner sig.PublicKey `toml:"owner,omitempty"`
	// GenesisFile holds the application's genesis data. Its path is relative to the topology file.
	GenesisFile string `toml:"genesis"`
	Genesis     []byte `toml:"-"`
}

// DefaultFirstPort serves where a topology names none.
const DefaultFirstPort = 7400

// ReadTopology reads a topology file, and the genesis data that it names.
func ReadTopology(path string) (*Topology, error) {
	t := &Topology{FirstPort: DefaultFirstPort}
	if err := tomlfile.Read(path, t); err != nil {
		return nil, err
	}
	for i := range t.Chains {
		chain := &t.Chains[i]
		if chain.App == "" || chain.AppVersion == 0 || chain.GenesisFile == "" {
			return nil, fmt.Errorf("%s: chain %q: set app, app_version and genesis", path, chain.Name)
		}
		file := chain.GenesisFile
		if !filepath.IsAbs(file) {
			file = filepath.Join(filepath.Dir(path), file)
		}
		var err error
		if chain.Genesis, err = os.ReadFile(file); err != nil {
			return nil, fmt.Errorf("%s: chain %q: genesis: %w", path, chain.Name, err)
		}
	}
	if t.FirstPort < 1 || t.FirstPort > maxPort {
		return nil, errors.New(path + ": first_port: give a port from 1 to 65535")
	}
	return t, nil
}
