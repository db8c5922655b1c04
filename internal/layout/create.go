package layout

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

const maxPort = 65535

// plan is a network that has not been written yet.
type plan struct {
	genesis  wire.Genesis
	keys     map[sig.PublicKey]*sig.Key
	settings map[sig.PublicKey]Settings
	nextPort map[string]int
	first    int
}

// Create makes the keys, the genesis and every node's folder in dir, which must be missing or empty.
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
		group.Go(func() error {
			files := map[string][]byte{GenesisFile: genesis, filepath.Join(dataDir, node.NewDiskMark): nil}
			if id.Role == wire.RoleExecutor {
				files[chainGenesisFile] = t.Chains[id.Chain-1].Genesis
			}
			return p.writeNode(NodeDir(dir, network, id), network.Member(id).Key, files)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	// This file comes last, and so marks a network that is whole.
	return network, writeFile(filepath.Join(dir, GenesisFile), genesis, 0o644)
}

// NodeDir is a node's folder in a network's.
func NodeDir(dir string, network *wire.Network, id wire.NodeID) string {
	return filepath.Join(dir, nodesDir, strings.ReplaceAll(network.Name(id), ":", "-"))
}

func encodeGenesis(g *wire.Genesis) ([]byte, error) { return json.MarshalIndent(g, "", "  ") }

func emptyPlan(firstPort int) *plan {
	return &plan{
		keys: map[sig.PublicKey]*sig.Key{}, settings: map[sig.PublicKey]Settings{},
		nextPort: map[string]int{}, first: firstPort,
	}
}

func newPlan(t *Topology) (*plan, error) {
	p := emptyPlan(t.FirstPort)
	p.genesis = wire.Genesis{Version: wire.GenesisVersion, Name: t.Name, Params: wire.DefaultParams()}
	g := &p.genesis
	g.Admins = wire.Admins{Keys: t.Admins, Threshold: t.AdminThreshold}
	if len(t.Admins) > 0 && t.AdminThreshold == 0 {
		g.Admins.Threshold = uint8(len(t.Admins)/2 + 1)
	}
	g.Params.SlotMicros = cmp.Or(t.SlotMicros, g.Params.SlotMicros)
	for _, host := range t.Gateways {
		address, listen := p.takePort(host)
		member := p.addNode(host, listen)
		g.Gateways = append(g.Gateways, wire.Gateway{Member: member, URL: "http://" + address, Quota: wire.DefaultGatewayQuota})
	}
	g.Sequencers, g.Storage = p.addNodes(t.Sequencers), p.addNodes(t.Storage)
	for _, chain := range t.Chains {
		entry := wire.Chain{
			Name: chain.Name, App: chain.App, AppVersion: chain.AppVersion, Contended: chain.Contended,
			Genesis: wire.ChainGenesisDigest(chain.Genesis), Quota: wire.DefaultChainQuota,
			Executors: p.addNodes(chain.Executors), Owner: chain.Owner,
		}
		for _, name := range chain.HoldsFor {
			i := slices.IndexFunc(t.Chains, func(other Chain) bool { return other.Name == name })
			if i < 0 {
				return nil, fmt.Errorf("chain %q: holds_for names %q, which is not a chain of this network", chain.Name, name)
			}
			entry.HoldsFor = append(entry.HoldsFor, wire.ChainID(i+1))
		}
		g.Chains = append(g.Chains, entry)
	}
	for host, taken := range p.nextPort {
		if host == "" || (strings.ContainsAny(host, ":/ ") && net.ParseIP(host) == nil) {
			return nil, fmt.Errorf("%q is not a host: give a name or an address, without a port", host)
		}
		if p.first+taken > maxPort+1 {
			return nil, fmt.Errorf("first_port: the nodes on %s need %d ports, so start lower", host, taken)
		}
	}
	return p, nil
}

// takePort returns a host's next port as others reach it, and as the host listens on it.
func (p *plan) takePort(host string) (address, listen string) {
	port := strconv.Itoa(p.first + p.nextPort[host])
	p.nextPort[host]++
	address = net.JoinHostPort(host, port)
	if isLoopback(host) {
		return address, address
	}
	return address, net.JoinHostPort("0.0.0.0", port)
}

func isLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || (err == nil && ip.IsLoopback())
}

func (p *plan) addNodes(hosts []string) (members []wire.Member) {
	for _, host := range hosts {
		members = append(members, p.addNode(host, ""))
	}
	return members
}

func (p *plan) addNode(host, api string) wire.Member {
	key := sig.GenerateKey()
	address, listen := p.takePort(host)
	_, admin := p.takePort(host)
	p.keys[key.Public()] = key
	p.settings[key.Public()] = Settings{Listen: listen, API: api, Admin: strings.Replace(admin, "0.0.0.0", "127.0.0.1", 1)}
	return wire.Member{Key: key.Public(), Address: address}
}

func (p *plan) writeNode(dir string, public sig.PublicKey, files map[string][]byte) error {
	settings, err := toml.Marshal(p.settings[public])
	if err != nil {
		return err
	}
	files[settingsFile] = settings
	if err := os.MkdirAll(filepath.Join(dir, dataDir), 0o700); err != nil {
		return err
	}
	for name, content := range files {
		if err := writeFile(filepath.Join(dir, name), content, 0o644); err != nil {
			return err
		}
	}
	return WriteKey(filepath.Join(dir, keyFile), p.keys[public])
}

// writeFile creates a file durably.
func writeFile(path string, content []byte, mode os.FileMode) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
