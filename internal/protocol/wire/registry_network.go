package wire

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Network is a checked genesis with the changes to its registry, as far as its holder has learnt them. It is safe
// for concurrent use.
//
// It only ever gains amendments, so a ChainID or a seat that was valid stays so, and ChainCount may grow between two
// calls. Methods without a slot speak of the newest registry known. Whatever must be the same on every node has to
// name its slot, and use a Network that has learnt the registry of that slot's header or a later one.
type Network struct {
	ID      sig.Hash
	Genesis *Genesis
	Params  Params

	limits  []string // see LimitedTo
	program Program  // see RunBy
	roster  atomic.Pointer[roster]
}

var chainName = regexp.MustCompile(`^[a-z][a-z0-9-]{0,62}$`)

// ValidChainName reports whether a name is a lower-case letter and up to 62 more, or digits or hyphens.
func ValidChainName(name string) bool { return chainName.MatchString(name) }

var zoneName = regexp.MustCompile(`^[A-Za-z0-9._-]{1,63}$`)

// ValidZone reports whether a name can be that of a zone, in which nodes may all fail at once. Only nodes' settings name zones.
func ValidZone(name string) bool { return zoneName.MatchString(name) }

// ParseGenesis reads and checks the JSON of a genesis file.
func ParseGenesis(data []byte) (*Network, error) {
	decoder := json.NewDecoder(transform.NewReader(bytes.NewReader(data), unicode.BOMOverride(transform.Nop)))
	decoder.DisallowUnknownFields()
	var g Genesis
	if err := decoder.Decode(&g); err != nil {
		return nil, fmt.Errorf("not a genesis file: %w", err)
	}
	return NewNetwork(&g)
}

// NewNetwork checks a genesis.
func NewNetwork(g *Genesis) (*Network, error) {
	if g.Version == 0 || g.Version > GenesisVersion {
		return nil, fmt.Errorf("genesis has version %d, but this program reads 1 to %d", g.Version, GenesisVersion)
	}
	if err := errors.Join(codec.Decode(codec.Encode(g), new(Genesis)), g.checkVersion(), g.checkQuorums(),
		g.Params.check(), g.Admins.check()); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	if groups := int(g.Params.StorageGroups); groups > max(min(len(g.Storage), len(g.Gateways)), 1) {
		return nil, fmt.Errorf("genesis: each of the %d storage groups needs a storage node and a gateway", groups)
	}
	n := &Network{ID: sig.Digest("harborline/genesis/1", g), Genesis: g, Params: g.Params}
	n.roster.Store(newRoster(firstLineup(n.ID, g)))
	if err := n.seatMembers(); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	return n, nil
}

func (n *Network) committees() []*Committee {
	r := n.roster.Load()
	all := slices.Clone(r.lineup.committees[RoleSequencer:])
	for _, e := range r.chains {
		all = append(all, e.committee)
	}
	return all
}

func (n *Network) seatMembers() error {
	r := n.roster.Load()
	for _, committee := range n.committees() {
		if committee.Size() == 0 {
			return errors.New("each role needs at least one node")
		}
		for i, member := range committee.Members {
			if other, seated := r.seats[member.Key]; !seated {
				return fmt.Errorf("%s needs a key", n.Name(committee.Nodes[i]))
			} else if other[0] != committee.Nodes[i] {
				return fmt.Errorf("%s and %s share a key", n.Name(committee.Nodes[i]), n.Name(other[0]))
			}
		}
	}
	for _, chain := range n.Genesis.Chains {
		if r.named(chain.Name) != nil {
			return fmt.Errorf("the chain name %q must be unique", chain.Name)
		}
		if chain.StateLimit != 0 {
			return fmt.Errorf("the limit on the state of %s can be set only once the network runs", chain.Name)
		}
		if err := r.checkEntry(nil, &chain); err != nil {
			return err
		}
		r.put(&entry{Chain: chain})
	}
	return nil
}

func (a Admins) check() error {
	for i, key := range a.Keys {
		if key == (sig.PublicKey{}) || slices.Contains(a.Keys[:i], key) {
			return errors.New("the admins' keys must be distinct, and not zero")
		}
	}
	if int(a.Threshold) > len(a.Keys) || (a.Threshold == 0 && len(a.Keys) > 0) {
		return errors.New("the admins' threshold must be from 1 to the number of their keys")
	}
	return nil
}

func (p Params) check() error {
	if min(p.ReportAge, p.Patience, p.Heartbeat, p.BatchLife) == 0 ||
		min(p.SlotMicros, p.LifetimeSeconds, uint32(p.StorageGroups)) == 0 {
		return errors.New("every parameter must be positive")
	}
	if p.Heartbeat >= p.ReportAge || p.ReportAge >= p.Deadline {
		return errors.New("heartbeat_slots must be below report_age_slots, and that below deadline_slots")
	}
	return nil
}

// Digest names v in this network, and is the same in all eras.
func (n *Network) Digest(tag string, v codec.Value) sig.Hash { return sig.Digest(tag, &n.ID, v) }

// Sequencers returns the committee that orders.
func (n *Network) Sequencers() *Committee { return n.lineup().committees[RoleSequencer] }

// Storage returns every storage node. They sign together only within a Group.
func (n *Network) Storage() *Committee { return n.lineup().committees[RoleStorage] }

// Gateways returns the gateways. They sign nothing together, and some of their seats may be vacant.
func (n *Network) Gateways() *Committee { return n.lineup().committees[RoleGateway] }

// Gateway returns a gateway's entry in the registry.
func (n *Network) Gateway(index uint8) *Gateway { return &n.lineup().gateways[index] }

// ChainCount is the highest ChainID.
func (n *Network) ChainCount() int { return len(n.roster.Load().chains) }

// HasChain reports whether the registry lists a chain. Chain and Executors take only those that it does.
func (n *Network) HasChain(id ChainID) bool { return id >= 1 && int(id) <= n.ChainCount() }

// Chain returns a chain's entry in the registry.
func (n *Network) Chain(id ChainID) *Chain { return &n.roster.Load().chains[id-1].Chain }

// Executors returns a chain's replicas.
func (n *Network) Executors(id ChainID) *Committee { return n.roster.Load().chains[id-1].committee }

// ChainNamed finds a chain.
func (n *Network) ChainNamed(name string) (ChainID, bool) {
	id, ok := n.roster.Load().names[name]
	return id, ok
}

// Nodes lists every seat that is held.
func (n *Network) Nodes() []NodeID {
	var nodes []NodeID
	for _, committee := range n.committees() {
		nodes = append(nodes, committee.Held()...)
	}
	return nodes
}

// Member returns a node's entry in the registry.
func (n *Network) Member(id NodeID) Member {
	if id.Role == RoleExecutor {
		return n.Executors(id.Chain).Members[id.Index]
	}
	return n.lineup().entry(id).Member
}

// Name is how people write a seat: "storage:4" or "executor:payments-0:2".
func (n *Network) Name(id NodeID) string {
	if id.Role == RoleExecutor && n.HasChain(id.Chain) {
		return fmt.Sprintf("%s:%s:%d", id.Role, n.Chain(id.Chain).Name, id.Index)
	} else if id.Role == RoleExecutor {
		return fmt.Sprintf("%s:%d:%d", id.Role, id.Chain, id.Index)
	}
	return fmt.Sprintf("%s:%d", id.Role, id.Index)
}
