package wire

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sig"
)

// Network is a checked genesis with its look-up tables. It never changes, and is safe for concurrent use.
type Network struct {
	ID      sig.Hash
	Genesis *Genesis
	Params  Params

	sequencers, storage, gateways *Committee
	executors                     []*Committee
	chains                        map[string]ChainID
	seats                         map[sig.PublicKey]NodeID
}

var chainName = regexp.MustCompile(`^[a-z][a-z0-9-]{0,62}$`)

// ParseGenesis reads and checks the JSON of a genesis file.
func ParseGenesis(data []byte) (*Network, error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	var g Genesis
	if err := decoder.Decode(&g); err != nil {
		return nil, fmt.Errorf("not a genesis file: %w", err)
	}
	return NewNetwork(&g)
}

// NewNetwork checks a genesis.
func NewNetwork(g *Genesis) (*Network, error) {
	if g.Version != GenesisVersion {
		return nil, fmt.Errorf("genesis has version %d, but this program reads version %d", g.Version, GenesisVersion)
	}
	if err := errors.Join(codec.Decode(codec.Encode(g), new(Genesis)), g.Params.check()); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	var gateways []Member
	for _, gateway := range g.Gateways {
		gateways = append(gateways, gateway.Member)
	}
	n := &Network{
		ID: sig.Digest("harborline/genesis/1", g), Genesis: g, Params: g.Params,
		sequencers: newCommittee(RoleSequencer, 0, g.Sequencers),
		storage:    newCommittee(RoleStorage, 0, g.Storage),
		gateways:   newCommittee(RoleGateway, 0, gateways),
		chains:     map[string]ChainID{}, seats: map[sig.PublicKey]NodeID{},
	}
	for i, chain := range g.Chains {
		if _, taken := n.chains[chain.Name]; taken || !chainName.MatchString(chain.Name) {
			return nil, fmt.Errorf("genesis: chain name %q must be unique and match %s", chain.Name, chainName)
		}
		n.chains[chain.Name] = ChainID(i + 1)
		n.executors = append(n.executors, newCommittee(RoleExecutor, ChainID(i+1), chain.Executors))
	}
	return n, n.seatMembers()
}

func (n *Network) committees() []*Committee {
	return slices.Concat([]*Committee{n.sequencers, n.storage, n.gateways}, n.executors)
}

func (n *Network) seatMembers() error {
	for _, committee := range n.committees() {
		if committee.Size() == 0 {
			return errors.New("genesis: each role and each chain needs at least one node")
		}
		for i, member := range committee.Members {
			if other, taken := n.seats[member.Key]; taken {
				return fmt.Errorf("genesis: %s and %s share a key", n.Name(other), n.Name(committee.Nodes[i]))
			}
			n.seats[member.Key] = committee.Nodes[i]
		}
	}
	return nil
}

func (p Params) check() error {
	if min(p.ReportAge, p.Patience, p.Heartbeat, p.BatchLife) == 0 || min(p.SlotMicros, p.LifetimeSeconds) == 0 {
		return errors.New("every parameter must be positive")
	}
	if p.Heartbeat >= p.ReportAge || p.ReportAge >= p.Deadline {
		return errors.New("heartbeat_slots must be below report_age_slots, and that below deadline_slots")
	}
	return nil
}

// Digest is what a node of this network signs for v.
func (n *Network) Digest(tag string, v codec.Value) sig.Hash { return sig.Digest(tag, &n.ID, v) }

// Sequencers returns the committee that orders.
func (n *Network) Sequencers() *Committee { return n.sequencers }

// Storage returns the committee that stores.
func (n *Network) Storage() *Committee { return n.storage }

// Gateways returns the gateways. They sign nothing together.
func (n *Network) Gateways() *Committee { return n.gateways }

// Gateway returns a gateway's entry in the registry.
func (n *Network) Gateway(index uint8) *Gateway { return &n.Genesis.Gateways[index] }

// ChainCount is the highest ChainID.
func (n *Network) ChainCount() int { return len(n.executors) }

// HasChain reports whether the registry lists a chain. Chain and Executors take only those that it does.
func (n *Network) HasChain(id ChainID) bool { return id >= 1 && int(id) <= n.ChainCount() }

// Chain returns a chain's entry in the registry.
func (n *Network) Chain(id ChainID) *Chain { return &n.Genesis.Chains[id-1] }

// Executors returns a chain's replicas.
func (n *Network) Executors(id ChainID) *Committee { return n.executors[id-1] }

// ChainNamed finds a chain.
func (n *Network) ChainNamed(name string) (ChainID, bool) {
	id, ok := n.chains[name]
	return id, ok
}

// Coding is how the storage committee codes a section: any f+1 of its n shards rebuild it.
func (n *Network) Coding() Coding {
	return Coding{Needed: uint8(n.storage.Faults() + 1), Shards: uint8(n.storage.Size())}
}

// Nodes lists every seat.
func (n *Network) Nodes() []NodeID {
	var nodes []NodeID
	for _, committee := range n.committees() {
		nodes = append(nodes, committee.Nodes...)
	}
	return nodes
}

// Seat finds the node that owns a key.
func (n *Network) Seat(key sig.PublicKey) (NodeID, bool) {
	id, ok := n.seats[key]
	return id, ok
}

// Member returns a node's entry in the registry.
func (n *Network) Member(id NodeID) Member {
	if id.Role == RoleExecutor {
		return n.Executors(id.Chain).Members[id.Index]
	}
	return [...]*Committee{RoleSequencer: n.sequencers, RoleStorage: n.storage, RoleGateway: n.gateways}[id.Role].Members[id.Index]
}

// Name is how people write a seat: "storage:4" or "executor:payments-0:2".
func (n *Network) Name(id NodeID) string {
	if id.Role == RoleExecutor {
		return fmt.Sprintf("%s:%s:%d", id.Role, n.Chain(id.Chain).Name, id.Index)
	}
	return fmt.Sprintf("%s:%d", id.Role, id.Index)
}
