// Package layout is a network on disk: the topology that describes it, and the folders that are made from that.
//
//	genesis.json            all that a client needs
//	nodes/storage-4/        one folder for each node, complete in itself
//	    node.toml           where it listens, and its other settings
//	    node.key            its private key
//	    genesis.json
//	    chain-genesis       executors only: the application's genesis data
//	    data/               everything that the node writes
//	    registry            the proven changes of the registry, as the node last knew them
//	    next.key            the key that it will change to, if any
//	nodes/shared-tail-0/    a shared executor (shared.go)
//	chains/tickets/         the folders of executors that the genesis does not list, each named after its key
//	registry                the proven changes, as the commands last saw them
//	kubernetes.toml         how the network runs in a cluster, if it does
package layout

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/tomlfile"
	"harborline.example/harborline/internal/protocol/wire"
)

// Topology says which node runs on which host. A host may be named many times. A node that has made its own key
// stands as KEY@HOST:PORT.
type Topology struct {
	Name string `toml:"name"`
	// FirstPort starts the ports that each host's nodes take, two each and three for a gateway.
	FirstPort  int      `toml:"first_port"`
	Gateways   []string `toml:"gateways"`
	Sequencers []string `toml:"sequencers"`
	Storage    []string `toml:"storage"`
	Chains     []Chain  `toml:"chain"`
	// Zones, if there are any, have all the hosts. A list of hosts may then be left out, and Counts says how long it becomes.
	Zones  []Zone `toml:"zone,omitempty"`
	Counts Counts `toml:"counts,omitempty"`
	// The quorums, and the bounds on liars, replace the usual ones if they are set. Those of storage are for its smallest group.
	SequencerQuorum int  `toml:"sequencer_quorum,omitempty"`
	SequencerLiars  *int `toml:"sequencer_liars,omitempty"`
	StorageQuorum   int  `toml:"storage_quorum,omitempty"`
	StorageLiars    *int `toml:"storage_liars,omitempty"`
	// Shared are groups of executors that each run many of the chains.
	Shared []SharedGroup `toml:"shared,omitempty"`
	// Admins approve new chains: AdminThreshold of them, or else a majority. Without any, no chain can be added.
	Admins         []sig.PublicKey `toml:"admins,omitempty"`
	AdminThreshold uint8           `toml:"admin_threshold,omitempty"`
	// GatewayURLs, if set, are where clients reach each gateway.
	GatewayURLs []string `toml:"gateway_urls,omitempty"`
	// RemoteMetrics lets other hosts read each node's metrics and health.
	RemoteMetrics bool `toml:"remote_metrics,omitempty"`
	// StorageGroups, if set, deals the storage nodes and the gateways in turn to so many groups.
	StorageGroups uint8 `toml:"storage_groups,omitempty"`
	// SlotMicros, if set, replaces the default of wire.Params.
	SlotMicros uint32 `toml:"slot_micros,omitempty"`
	// LifetimeSeconds does too.
	LifetimeSeconds uint32 `toml:"lifetime_seconds,omitempty"`
	// SteadySlots is that of wire.Params.
	SteadySlots bool `toml:"steady_slots,omitempty"`
	// ObjectionSeconds, if set, is how long a chain's owner has to object when the admins appoint another.
	ObjectionSeconds uint32 `toml:"objection_seconds,omitempty"`
	// Kubernetes, if set, takes the place of all hosts.
	Kubernetes *Kubernetes `toml:"kubernetes,omitempty"`
	Retired
}

// SharedGroup is the shared executors of some chains. Each has one seat of every chain that names the group.
type SharedGroup struct {
	Name      string   `toml:"name"`
	Executors []string `toml:"executors"`
}

// Chain is one chain of a topology.
type Chain struct {
	Name       string   `toml:"name"`
	App        string   `toml:"app"`
	AppVersion uint32   `toml:"app_version"`
	Executors  []string `toml:"executors,omitempty"`
	// Shared names a SharedGroup, in place of Executors.
	Shared    string   `toml:"shared,omitempty"`
	Contended bool     `toml:"contended,omitempty"`
	HoldsFor  []string `toml:"holds_for,omitempty"`
	// Owner may change the chain. Without one, the admins may.
	Owner sig.PublicKey `toml:"owner,omitempty"`
	// Sponsors are the keys whose passes let others write to the chain. Without any, anyone may.
	Sponsors []sig.PublicKey `toml:"sponsors,omitempty"`
	// GenesisFile holds the application's genesis data. Its path is relative to the topology file.
	GenesisFile string `toml:"genesis"`
	Genesis     []byte `toml:"-"`
	// EVM is not in a topology's file, since users register such chains once the network runs.
	EVM wire.EVMOptions `toml:"-"`
	// Accounts, each with Balance, take the place of GenesisFile for an application that comes with Harborline. The
	// chain then exchanges value with all others that are made this way.
	Accounts []sig.PublicKey `toml:"accounts,omitempty"`
	Balance  uint64          `toml:"balance,omitempty"`
	// Redeemable lets such a chain's points be turned into cash, one for one.
	Redeemable bool `toml:"redeemable,omitempty"`
}

// DefaultFirstPort serves where a topology names none.
const DefaultFirstPort = 7400

// Bundled is the applications that come with Harborline. Package apps has them, which a chain's program does not link.
type Bundled interface {
	Named(name string) (*app.Application, error)
	GenesisAmong(name string, chain app.ChainID, cash, points []app.ChainID, accounts []app.Account, balance uint64) ([]byte, error)
	HoldsPoints(name string) bool
	IsLocal(genesis []byte) bool
}

// ReadTopology reads and checks a topology file, and fills in its chains' genesis data.
func ReadTopology(path string, apps Bundled) (*Topology, error) {
	t := &Topology{FirstPort: DefaultFirstPort}
	if err := tomlfile.Read(path, t); err != nil {
		return nil, err
	}
	spread := t.spread
	if t.Kubernetes != nil {
		spread = t.spreadInCluster
	}
	if err := spread(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := t.Check(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for i := range t.Chains {
		if err := t.complete(&t.Chains[i], filepath.Dir(path), apps); err != nil {
			return nil, fmt.Errorf("%s: chain %q: %w", path, t.Chains[i].Name, err)
		}
	}
	if err := t.checkImages(apps); err != nil {
		return nil, fmt.Errorf("%s: [kubernetes] %w", path, err)
	}
	if _, err := newPlan(t); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

// Check refuses the keys that are wrong in themselves, apart from those of chains.
func (t *Topology) Check() error {
	switch {
	case t.Name == "" || len(t.Name) > wire.MaxNameBytes:
		return fmt.Errorf("name: give the network a name of 1 to %d bytes", wire.MaxNameBytes)
	case t.FirstPort < 1 || t.FirstPort > maxPort:
		return errors.New("first_port: give a port from 1 to 65535")
	case t.SlotMicros != 0 && (t.SlotMicros < 1000 || t.SlotMicros > 1_000_000):
		return errors.New("slot_micros: give 1000 to 1000000 microseconds")
	case t.LifetimeSeconds != 0 && (t.LifetimeSeconds < 20 || t.LifetimeSeconds > 600):
		return errors.New("lifetime_seconds: give 20 to 600 seconds")
	case t.StorageGroups > 1 && int(t.StorageGroups) > min(len(t.Storage), len(t.Gateways)):
		return errors.New("storage_groups: give at most as many as there are storage nodes, and as there are gateways")
	case len(t.GatewayURLs) > 0 && len(t.GatewayURLs) != len(t.Gateways):
		return fmt.Errorf("gateway_urls: give one for each of the %d gateways, or none", len(t.Gateways))
	case int(t.AdminThreshold) > len(t.Admins):
		return fmt.Errorf("admin_threshold: give at most %d, the number of admins", len(t.Admins))
	case len(t.Admins) > wire.MaxAdmins:
		return fmt.Errorf("admins: list at most %d", wire.MaxAdmins)
	}
	return cmp.Or(t.checkZones(), distinct("admins", t.Admins), checkTyped("admins", t.Admins...))
}

// checkTyped catches most typing mistakes in accounts that cannot countersign, since the network does not exist yet.
func checkTyped(key string, list ...sig.PublicKey) error {
	for _, public := range list {
		if public != (sig.PublicKey{}) && !sig.Derivable(public) {
			return fmt.Errorf("%s: no key has the account %s, so it must be mistyped: copy it again", key, public)
		}
	}
	return nil
}

func distinct(key string, list []sig.PublicKey) error {
	seen := map[sig.PublicKey]bool{}
	for _, public := range list {
		if public == (sig.PublicKey{}) {
			return fmt.Errorf("%s: anyone can sign for the key of all zeros: remove it", key)
		} else if seen[public] {
			return fmt.Errorf("%s: %s is listed twice: remove one", key, public)
		}
		seen[public] = true
	}
	return nil
}

// complete checks a chain, and reads or makes its genesis data.
func (t *Topology) complete(chain *Chain, dir string, apps Bundled) (err error) {
	if err := checkTyped("owner", chain.Owner); err != nil {
		return err
	}
	bundled, notBundled := apps.Named(chain.App)
	if notBundled == nil {
		chain.AppVersion = cmp.Or(chain.AppVersion, bundled.Version())
	}
	switch {
	case !wire.ValidChainName(chain.Name):
		return errors.New("name: give a lower-case letter, and then up to 62 more, or digits or hyphens")
	case &t.Chains[t.chainID(chain.Name)-1] != chain:
		return errors.New("name: an earlier chain has it: choose another")
	case chain.GenesisFile == "" && notBundled != nil:
		return fmt.Errorf("app: %w, or set genesis and app_version for one of your own", notBundled)
	case chain.App == "" || chain.AppVersion == 0:
		return errors.New("app, app_version: give the name and version that the chain's program has")
	case (chain.GenesisFile == "") == (chain.Accounts == nil):
		return errors.New("genesis, accounts: set one of them: a file of genesis data, or the accounts to fund")
	case chain.GenesisFile == "":
		return t.fund(chain, apps)
	case chain.Balance != 0:
		return errors.New("balance: the genesis file sets the balances: remove it")
	}
	if chain.Genesis, err = os.ReadFile(beside(dir, chain.GenesisFile)); err != nil {
		return fmt.Errorf("genesis: %w: give a path from the topology's folder", err)
	} else if apps.IsLocal(chain.Genesis) {
		return errors.New(
			"genesis: this data funds a local network's accounts and faucet: set accounts and balance instead")
	}
	return nil
}

func (t *Topology) fund(chain *Chain, apps Bundled) (err error) {
	if err := distinct("accounts", chain.Accounts); err != nil {
		return err
	}
	var cash, points []app.ChainID
	for i := range t.Chains {
		switch other := &t.Chains[i]; {
		case other.GenesisFile != "":
		case apps.HoldsPoints(other.App) && !other.Redeemable:
			points = append(points, app.ChainID(i+1))
		default:
			cash = append(cash, app.ChainID(i+1))
		}
	}
	if chain.Genesis, err = apps.GenesisAmong(chain.App, t.chainID(chain.Name), cash, points, chain.Accounts, chain.Balance); err != nil {
		return fmt.Errorf("accounts, balance: %w", err)
	}
	return nil
}

// chainID is that of the first chain with a name, or 0.
func (t *Topology) chainID(name string) wire.ChainID {
	return wire.ChainID(1 + slices.IndexFunc(t.Chains, func(chain Chain) bool { return chain.Name == name }))
}

// Mentions reports whether a key is an admin, a chain's owner, or in a chain's genesis data.
func (t *Topology) Mentions(key sig.PublicKey) bool {
	return slices.Contains(t.Admins, key) || slices.ContainsFunc(t.Chains, func(chain Chain) bool {
		return chain.Owner == key || bytes.Contains(chain.Genesis, key[:]) ||
			bytes.Contains(chain.Genesis, []byte(key.String()))
	})
}

// beside resolves a path that a file in dir gives.
func beside(dir, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(dir, path)
}
