package layout

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// plan is a network that has not been written yet.
type plan struct {
	topology *Topology
	genesis  wire.Genesis
	folders  map[sig.PublicKey]*draftFolder // of the nodes that did not make their own
	ownKeys  map[sig.PublicKey]bool
	nextPort map[string]int // by host, counted from the first port
	taken    map[string]bool
	shared   map[string][]wire.Member // by group
}

func newPlan(t *Topology) (_ *plan, err error) {
	p := &plan{
		topology: t, genesis: wire.Genesis{Version: wire.CommonGenesisVersion, Name: t.Name, Params: wire.DefaultParams()},
		folders: map[sig.PublicKey]*draftFolder{}, ownKeys: map[sig.PublicKey]bool{},
		nextPort: map[string]int{}, taken: map[string]bool{}, shared: map[string][]wire.Member{},
	}
	g := &p.genesis
	if g.Admins = (wire.Admins{Keys: t.Admins, Threshold: t.AdminThreshold}); len(t.Admins) > 0 &&
		t.AdminThreshold == 0 {
		g.Admins.Threshold = uint8(len(t.Admins)/2 + 1)
	}
	g.Params.StorageGroups = cmp.Or(t.StorageGroups, g.Params.StorageGroups)
	g.Params = g.Params.WithInterval(cmp.Or(t.SlotMicros, g.Params.SlotMicros))
	g.Params.ObjectionSeconds, g.Params.SteadySlots = t.ObjectionSeconds, t.SteadySlots
	g.Params.LifetimeSeconds = cmp.Or(t.LifetimeSeconds, g.Params.LifetimeSeconds)
	if err := p.addGateways(); err != nil {
		return nil, err
	}
	if g.Sequencers, err = p.addNodes("sequencers", t.Sequencers); err != nil {
		return nil, err
	}
	if g.Storage, err = p.addNodes("storage", t.Storage); err != nil {
		return nil, err
	}
	if err := p.setQuorums(); err != nil {
		return nil, err
	}
	for _, group := range t.Shared {
		if err := p.addShared(group); err != nil {
			return nil, fmt.Errorf("shared %q: %w", group.Name, err)
		}
	}
	for i := range t.Chains {
		if err := p.addChain(&t.Chains[i]); err != nil {
			return nil, fmt.Errorf("chain %q: %w", t.Chains[i].Name, err)
		}
	}
	return p, nil
}

// Preview returns a network like the one that Create would make, with other keys. It writes nothing.
func Preview(t *Topology) (*wire.Network, error) {
	p, err := newPlan(t)
	if err != nil {
		return nil, err
	}
	return wire.NewNetwork(&p.genesis)
}

func (p *plan) setQuorums() (err error) {
	var q wire.Quorums
	t, g := p.topology, &p.genesis
	if q.Sequencers, err = wire.NewBounds(len(g.Sequencers), t.SequencerQuorum, t.SequencerLiars); err != nil {
		return fmt.Errorf("sequencer_quorum, sequencer_liars: %w", err)
	}
	if q.Storage, err = wire.NewBounds(max(g.SmallestGroup(), 1), t.StorageQuorum, t.StorageLiars); err != nil {
		return fmt.Errorf("storage_quorum, storage_liars: %w", err)
	}
	g.SetQuorums(q)
	return nil
}

func (p *plan) addShared(group SharedGroup) (err error) {
	chains := 0
	for i := range p.topology.Chains {
		if p.topology.Chains[i].Shared == group.Name {
			chains++
		}
	}
	switch {
	case !wire.ValidChainName(group.Name):
		return errors.New("name: give a lower-case letter, and then up to 62 more, or digits or hyphens")
	case p.shared[group.Name] != nil:
		return errors.New("name: an earlier group has it: choose another")
	case chains == 0 || chains > wire.MaxSharedSeats:
		return fmt.Errorf("%d chains name it: give a group 1 to %d", chains, wire.MaxSharedSeats)
	}
	p.shared[group.Name], err = p.addNodes("executors", group.Executors)
	return err
}

func (p *plan) addChain(chain *Chain) (err error) {
	entry := wire.Chain{
		Name: chain.Name, App: chain.App, AppVersion: chain.AppVersion, Contended: chain.Contended,
		Genesis: wire.ChainGenesisDigest(chain.Genesis), Quota: wire.DefaultChainQuota, Owner: chain.Owner,
		Options: wire.ChainOptions{Sponsors: chain.Sponsors, EVM: chain.EVM},
	}
	switch entry.Executors = p.shared[chain.Shared]; {
	case chain.Shared == "":
		if entry.Executors, err = p.addNodes("executors", chain.Executors); err != nil {
			return err
		}
	case len(chain.Executors) > 0:
		return errors.New("executors, shared: set only one of them")
	case entry.Executors == nil:
		return fmt.Errorf("shared: there is no [[shared]] table with the name %q", chain.Shared)
	}
	for _, name := range chain.HoldsFor {
		id := p.topology.chainID(name)
		if id == 0 {
			return fmt.Errorf("holds_for: %q is not a chain of this network: name only those", name)
		}
		entry.HoldsFor = append(entry.HoldsFor, id)
	}
	p.genesis.Chains = append(p.genesis.Chains, entry)
	return nil
}

func checkCount(key string, entries []string) error {
	if len(entries) == 0 || len(entries) > wire.MaxMembers {
		return fmt.Errorf("%s: list 1 to %d hosts", key, wire.MaxMembers)
	}
	return nil
}

func (p *plan) addGateways() error {
	t := p.topology
	for i, entry := range t.Gateways {
		var url string
		if !hasOwnKey(entry) {
			url = "http://" + joinAddress(entry, p.takePorts(entry, 1))
		}
		if len(t.GatewayURLs) > 0 {
			url = strings.TrimRight(t.GatewayURLs[i], "/")
			if _, err := parseURL(url); err != nil {
				return fmt.Errorf("gateway_urls: %w", err)
			}
		} else if url == "" {
			return errors.New("gateway_urls: a gateway has made its own key, so list where clients reach each gateway")
		}
		member, err := p.addNode(entry, url)
		if err != nil {
			return fmt.Errorf("gateways: %w", err)
		}
		p.genesis.Gateways = append(p.genesis.Gateways,
			wire.Gateway{Member: member, URL: url, Quota: wire.DefaultGatewayQuota})
	}
	return checkCount("gateways", t.Gateways)
}

func (p *plan) addNodes(key string, entries []string) (members []wire.Member, _ error) {
	for _, entry := range entries {
		member, err := p.addNode(entry, "")
		if err != nil {
			return nil, fmt.Errorf("%s: %w", key, err)
		}
		members = append(members, member)
	}
	return members, checkCount(key, entries)
}

// takePorts returns the first of a host's next ports.
func (p *plan) takePorts(host string, count int) int {
	p.nextPort[host] += count
	return p.topology.FirstPort + p.nextPort[host] - count
}

func (p *plan) addNode(entry, url string) (wire.Member, error) {
	member, err := p.addMember(entry, url)
	if err != nil {
		return member, err
	}
	zone := p.topology.ZoneOf(member)
	if zone == "" && len(p.topology.Zones) > 0 {
		host, _, _ := splitAddress(member.Address)
		return member, fmt.Errorf("%s is in no zone: add it to the hosts of one", host)
	}
	if folder, ours := p.folders[member.Key]; ours {
		folder.settings.Zone = zone
	}
	return member, nil
}

func (p *plan) addMember(entry, url string) (wire.Member, error) {
	if hasOwnKey(entry) {
		return p.addOwnKey(entry)
	}
	if !validHost(entry) {
		return wire.Member{}, fmt.Errorf("%q is not a host: give a name or an address, without a port", entry)
	}
	port := p.takePorts(entry, 2)
	if port >= maxPort {
		return wire.Member{}, fmt.Errorf("first_port leaves too few ports for the nodes on %s: start lower", entry)
	}
	address := joinAddress(entry, port)
	folder, err := NewNode{Address: address, URL: url, RemoteMetrics: p.topology.RemoteMetrics}.draft()
	if err != nil {
		return wire.Member{}, err
	}
	p.folders[folder.key.Public()] = folder
	ports := []int{port, port + 1}
	if _, api, gateway := splitAddress(folder.settings.API); gateway {
		ports = append(ports, api)
	}
	return wire.Member{Key: folder.key.Public(), Address: address}, p.occupy(entry, ports...)
}

func (p *plan) addOwnKey(entry string) (wire.Member, error) {
	member, err := ParseMember(entry)
	if err != nil {
		return member, err
	}
	if p.ownKeys[member.Key] {
		return member, fmt.Errorf("the key %s is listed twice: make one for each node", member.Key)
	}
	p.ownKeys[member.Key] = true
	host, port, _ := splitAddress(member.Address)
	return member, p.occupy(host, port, port+1)
}

func (p *plan) occupy(host string, ports ...int) error {
	for _, port := range ports {
		address := joinAddress(host, port)
		if p.taken[address] {
			return fmt.Errorf("%s is taken twice: give a node another port, or change first_port", address)
		}
		p.taken[address] = true
	}
	return nil
}
