package wire

import (
	"errors"
	"maps"
	"slices"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sig"
)

// Amendment is a change that the log admitted in a slot. It is in force from the next.
type Amendment struct {
	Slot   Slot
	Change Change
}

// RegistryRef commits to a registry: the genesis, and so many amendments. The zero value is the genesis alone.
type RegistryRef struct {
	Changes uint32
	Digest  sig.Hash // chains the amendments
}

func (r RegistryRef) after(a *Amendment) RegistryRef {
	return RegistryRef{r.Changes + 1, sig.Digest("harborline/registry/1", &r.Digest, a)}
}

// ProvenRegistry brings a client's registry up to that of a final block.
type ProvenRegistry struct {
	Header     BlockHeader
	Finality   Finality
	Amendments []Amendment // the last so many of those that the header commits to
}

// ErrRegistryGap says that a header commits to amendments that are neither known nor given.
var ErrRegistryGap = errors.New("the amendments do not lead to the header's registry")

// roster is the part of the registry that changes, with its history. It is not written once a Network holds it.
type roster struct {
	ref        RegistryRef
	amendments []Amendment
	bytes      int      // of their changes
	chains     []*entry // the newest of each
	names      map[string]ChainID
	seats      map[sig.PublicKey]NodeID
	proof      *ProvenRegistry // of ref, without amendments; nil unless the roster was learnt
}

// entry is one revision of a chain.
type entry struct {
	Chain
	committee *Committee
	revision  uint32
	admitted  Slot        // 0 for the genesis
	ref       RegistryRef // of the registry that it completed
	bytes     int         // of that registry's changes
	before    *entry
}

// at returns the revision in force in a slot, or nil if the chain was registered later.
func (e *entry) at(slot Slot) *entry {
	for e != nil && e.admitted != 0 && e.admitted >= slot {
		e = e.before
	}
	return e
}

func (e *entry) lists(key sig.PublicKey) bool {
	return slices.ContainsFunc(e.Executors, func(m Member) bool { return m.Key == key })
}

func (e *entry) everListed(key sig.PublicKey) bool {
	for e != nil && !e.lists(key) {
		e = e.before
	}
	return e != nil
}

func (r *roster) named(name string) *entry {
	if id, ok := r.names[name]; ok {
		return r.chains[id-1]
	}
	return nil
}

// put lists a chain's entry in place of the one with its name.
func (r *roster) put(e *entry) {
	if old := r.named(e.Name); old != nil {
		for _, member := range old.Executors {
			delete(r.seats, member.Key)
		}
	} else {
		r.chains = append(r.chains, nil)
		r.names[e.Name] = ChainID(len(r.chains))
	}
	id := r.names[e.Name]
	if e.committee == nil {
		e.committee = newCommittee(RoleExecutor, id, e.Executors)
	}
	for i, member := range e.Executors {
		r.seats[member.Key] = e.committee.Nodes[i]
	}
	r.chains[id-1] = e
}

func (r *roster) clone() *roster {
	return &roster{
		ref: r.ref, amendments: slices.Clip(r.amendments), bytes: r.bytes,
		chains: slices.Clone(r.chains), names: maps.Clone(r.names), seats: maps.Clone(r.seats),
	}
}

func (r *roster) amended(list []Amendment) *roster {
	next := r.clone()
	for _, a := range list {
		next.ref, next.amendments = next.ref.after(&a), append(next.amendments, a)
		next.bytes += len(codec.Encode(&a.Change))
		next.put(&entry{
			Chain: a.Change.Chain, revision: a.Change.Revision, admitted: a.Slot, ref: next.ref, bytes: next.bytes,
			before: next.named(a.Change.Chain.Name),
		})
	}
	return next
}

func (n *Network) with(r *roster) *Network {
	other := &Network{
		ID: n.ID, Genesis: n.Genesis, Params: n.Params,
		sequencers: n.sequencers, storage: n.storage, gateways: n.gateways,
	}
	other.roster.Store(r)
	return other
}

// Clone returns a Network that learns apart from n.
func (n *Network) Clone() *Network { return n.with(n.roster.Load()) }

// Amended returns a Network with further amendments, which the caller vouches for.
func (n *Network) Amended(list ...Amendment) *Network { return n.with(n.roster.Load().amended(list)) }

// After returns a Network without the amendments of later slots.
func (n *Network) After(slot Slot) *Network {
	r := n.roster.Load()
	if count := len(r.amendments); count == 0 || r.amendments[count-1].Slot <= slot {
		return n.with(r)
	}
	past := &roster{names: map[string]ChainID{}, seats: maps.Clone(r.seats)}
	maps.DeleteFunc(past.seats, func(_ sig.PublicKey, id NodeID) bool { return id.Role == RoleExecutor })
	for _, e := range r.chains {
		if e = e.at(slot + 1); e == nil {
			break
		}
		if past.put(e); e.ref.Changes > past.ref.Changes {
			past.ref, past.bytes = e.ref, e.bytes
		}
	}
	past.amendments = r.amendments[:past.ref.Changes]
	return n.with(past)
}

// Adopt takes on the registry of another Network of the same genesis, unless n's is as new.
func (n *Network) Adopt(other *Network) {
	for next := other.roster.Load(); ; {
		if r := n.roster.Load(); r.ref.Changes >= next.ref.Changes || n.roster.CompareAndSwap(r, next) {
			return
		}
	}
}

// Learn verifies a registry, and adopts it unless n's is as new.
func (n *Network) Learn(p *ProvenRegistry) error {
	if p.Header.Registry.Changes <= n.Registry().Changes {
		return nil
	}
	if err := p.Finality.Verify(n, &p.Header); err != nil {
		return err
	}
	r, want := n.roster.Load(), p.Header.Registry
	missing := int(want.Changes) - int(r.ref.Changes)
	if missing <= 0 {
		return nil
	} else if missing > len(p.Amendments) {
		return ErrRegistryGap
	}
	list, ref := p.Amendments[len(p.Amendments)-missing:], r.ref
	for i := range list {
		ref = ref.after(&list[i])
	}
	if ref != want {
		return ErrRegistryGap
	}
	next := r.amended(list)
	next.proof = &ProvenRegistry{Header: p.Header, Finality: p.Finality}
	n.Adopt(n.with(next))
	return nil
}

// Prove returns what Learn needs if it has so many amendments already. It returns nil if n has learnt no more.
func (n *Network) Prove(known uint32) *ProvenRegistry {
	r := n.roster.Load()
	if r.proof == nil || r.ref.Changes <= known {
		return nil
	}
	return &ProvenRegistry{Header: r.proof.Header, Finality: r.proof.Finality, Amendments: r.amendments[known:]}
}

// Registry names the registry that n has.
func (n *Network) Registry() RegistryRef { return n.roster.Load().ref }

// Amendments lists those that n has, oldest first. The caller must not change them.
func (n *Network) Amendments() []Amendment { return slices.Clip(n.roster.Load().amendments) }

// Revision counts a chain's changes since the genesis or its registration.
func (n *Network) Revision(id ChainID) uint32 { return n.roster.Load().chains[id-1].revision }

// Admitted returns the slot that admitted a change, or 0 if none has.
func (n *Network) Admitted(c *Change) Slot {
	r := n.roster.Load()
	for e := r.named(c.Chain.Name); e != nil && e.admitted != 0; e = e.before {
		if e.revision == c.Revision && r.amendments[e.ref.Changes-1].Change.Digest(n) == c.Digest(n) {
			return e.admitted
		}
	}
	return 0
}

// Registered returns the slot that admitted a chain, or 0 if it is in the genesis. Its slices begin in the next.
func (n *Network) Registered(id ChainID) Slot { return n.entryAt(id, 0).admitted }

// ChainCountAt is the highest ChainID in force in a slot.
func (n *Network) ChainCountAt(slot Slot) int {
	chains := n.roster.Load().chains
	for len(chains) > 0 && chains[len(chains)-1].at(slot) == nil {
		chains = chains[:len(chains)-1]
	}
	return len(chains)
}

// entryAt returns the revision in force in a slot, or the first if the chain was registered later.
func (n *Network) entryAt(id ChainID, slot Slot) *entry {
	e := n.roster.Load().chains[id-1]
	for e.before != nil && e.admitted >= slot {
		e = e.before
	}
	return e
}

// ChainAt returns a chain's entry as it is in force in a slot.
func (n *Network) ChainAt(id ChainID, slot Slot) *Chain { return &n.entryAt(id, slot).Chain }

// ExecutorsAt returns the executors whose signatures speak for a chain of a slot.
func (n *Network) ExecutorsAt(id ChainID, slot Slot) *Committee { return n.entryAt(id, slot).committee }

// Code implements codec.Value.
func (a *Amendment) Code(c *codec.Coder) {
	codec.Uint(c, &a.Slot)
	a.Change.Code(c)
}

// Code implements codec.Value.
func (r *RegistryRef) Code(c *codec.Coder) {
	if codec.Uint(c, &r.Changes); r.Changes > 0 {
		r.Digest.Code(c)
	}
}

// Code implements codec.Value.
func (p *ProvenRegistry) Code(c *codec.Coder) {
	p.Header.Code(c)
	p.Finality.Code(c)
	codec.List(c, &p.Amendments, MaxList)
}
