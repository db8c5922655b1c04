package wire

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Amendment is a change that the log admitted in a slot. It is in force from the next.
type Amendment struct {
	Slot   Slot
	Change Change
	// Handover proves the slot final, if the change was learnt, and ends an epoch or may end a page. No digest covers it.
	Handover *FinalHeader
	// Consent is what admits the change, if it begins an era. Slot is then that of the last kept block.
	Consent *Consent
}

// RegistryRef commits to a registry: the genesis, and so many amendments. The zero value is the genesis alone.
type RegistryRef struct {
	Changes uint32
	Digest  sig.Hash // chains the amendments
	Outline sig.Hash // commits to the registry's outlines; zero if it has none
}

// history leaves out what follows from the amendments.
func (r RegistryRef) history() RegistryRef { return RegistryRef{Changes: r.Changes, Digest: r.Digest} }

func (r RegistryRef) after(a *Amendment) RegistryRef {
	return RegistryRef{Changes: r.Changes + 1, Digest: sig.Digest("harborline/registry/1", &r.Digest, codec.Func(a.codeAdmitted))}
}

// roster is the part of the registry that changes, with its history. It is not written once a Network holds it.
type roster struct {
	ref        RegistryRef // without the outline
	amendments []Amendment
	outlined   bool // it lacks the amendments that its outline did
	derived    derived
	bytes      int      // of their changes
	chains     []*entry // the newest of each
	lineup     *lineup
	names      map[string]ChainID
	seats      map[sig.PublicKey][]NodeID
	proof      *FinalHeader // of ref; nil unless the roster was learnt

	executorKeys int
}

// version places a revision in the registry's history.
type version struct {
	revision uint32
	admitted Slot        // 0 for the genesis
	ref      RegistryRef // of the registry that it completed
	bytes    int         // of that registry's changes
}

// entry is one revision of a chain.
type entry struct {
	Chain
	version
	committee   *Committee
	checkpoints *admittedCheckpoint
	before      *entry
	registered  Slot                     // is the first revision's admitted
	leaf        atomic.Pointer[sig.Hash] // of its abstract, once that is known
}

// completed gives a chain's next entry the past upgrades that its change has no room for.
func (e *entry) completed(next Chain, slot Slot) Chain {
	if e != nil && len(next.Upgrades) == MaxUpgrades {
		next.Upgrades = append(e.UpgradesUpTo(min(slot, next.Upgrades[0].Slot-1)), next.Upgrades...)
	}
	return next
}

// changed returns the next revision. e is nil for a registration.
func (e *entry) changed(c *Change, v version) *entry {
	switch {
	case e == nil:
		return &entry{Chain: c.Chain, version: v, registered: v.admitted}
	case c.Checkpoint != nil:
		return &entry{
			Chain: e.Chain, version: v, committee: e.committee, checkpoints: &admittedCheckpoint{c.Checkpoint, v.admitted, e.checkpoints}, before: e,
			registered: e.registered,
		}
	}
	return &entry{Chain: e.completed(c.Chain, v.admitted), version: v, checkpoints: e.checkpoints, before: e, registered: e.registered}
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

// chain returns nil if there is no such chain.
func (r *roster) chain(id ChainID) *entry {
	if id < 1 || int(id) > len(r.chains) {
		return nil
	}
	return r.chains[id-1]
}

// revisedBy returns the entry that a change follows, or nil if it is of no registered chain.
func (r *roster) revisedBy(c *Change) *entry {
	if c.Checkpoint != nil {
		return r.chain(c.Checkpoint.Chain)
	}
	return r.named(c.Chain.Name)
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
			r.unseatExecutor(member.Key, r.names[e.Name])
		}
	} else {
		r.chains = append(r.chains, nil)
		r.names[e.Name] = ChainID(len(r.chains))
	}
	id := r.names[e.Name]
	if e.committee == nil {
		e.committee = newCommittee(RoleExecutor, id, e.Executors)
		r.shareTables(e.committee)
	}
	for i, member := range e.Executors {
		r.seatExecutor(member.Key, e.committee.Nodes[i])
	}
	r.chains[id-1] = e
}

func (r *roster) clone() *roster {
	return &roster{
		ref: r.ref, amendments: slices.Clip(r.amendments), bytes: r.bytes, lineup: r.lineup, outlined: r.outlined,
		chains: slices.Clone(r.chains), names: maps.Clone(r.names), seats: maps.Clone(r.seats), executorKeys: r.executorKeys,
	}
}

func (r *roster) amended(list []Amendment) *roster {
	next := r.clone()
	for _, a := range list {
		next.ref, next.amendments = next.ref.after(&a), append(next.amendments, a)
		next.bytes += len(codec.Encode(&a.Change))
		next.apply(&a, version{revision: a.Change.Revision, admitted: a.Slot, ref: next.ref, bytes: next.bytes})
	}
	return next
}

func (r *roster) apply(a *Amendment, v version) {
	if a.Change.OfChain() || a.Change.Checkpoint != nil {
		r.put(r.revisedBy(&a.Change).changed(&a.Change, v))
	} else if era := a.Change.Era; era != nil {
		r.putLineup(r.lineup.begin(era, v))
	} else if r.outlined && a.Change.ofStorage() { // it lacks the seats and groups that the change builds on
		next := *r.lineup
		next.version, next.before = v, r.lineup
		r.putLineup(&next)
	} else if r.putLineup(r.lineup.changed(&a.Change, v)); a.Change.isLandmark() {
		r.lineup.landmarks = (&Numbered{v.ref.Changes, *a}).after(r.lineup.landmarks)
	}
}

func (r *roster) putLineup(l *lineup) {
	if r.lineup != nil {
		r.lineup.each(func(_ NodeID, m Member) { delete(r.seats, m.Key) })
	}
	r.lineup = l
	l.each(func(id NodeID, m Member) { r.seats[m.Key] = []NodeID{id} })
}

func newRoster(l *lineup) *roster {
	r := &roster{ref: l.ref, bytes: l.bytes, names: map[string]ChainID{}, seats: map[sig.PublicKey][]NodeID{}}
	r.putLineup(l)
	return r
}

func (n *Network) with(r *roster) *Network {
	other := &Network{ID: n.ID, Genesis: n.Genesis, Params: n.Params, limits: n.limits, program: n.program}
	other.roster.Store(r)
	return other
}

// Clone returns a Network that learns apart from n.
func (n *Network) Clone() *Network { return n.with(n.roster.Load()) }

// Amended returns a Network with further amendments, which the caller vouches for.
func (n *Network) Amended(list ...Amendment) *Network { return n.with(n.roster.Load().amended(list)) }

// After returns a Network without the amendments of later slots. An outline stays as it is.
func (n *Network) After(slot Slot) *Network {
	r := n.roster.Load()
	if count := len(r.amendments); count == 0 || r.outlined || r.amendments[count-1].Slot <= slot {
		return n.with(r)
	}
	past := newRoster(r.lineup.at(slot + 1))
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
		if r := n.roster.Load(); !next.newer(r) || n.roster.CompareAndSwap(r, next) {
			return
		}
	}
}

// Newer reports whether n's registry is of a later era than another's, or has more amendments of the same era.
func (n *Network) Newer(other *Network) bool { return n.roster.Load().newer(other.roster.Load()) }

func (r *roster) newer(other *roster) bool {
	return cmp.Or(r.lineup.eraRank().Compare(other.lineup.eraRank()), cmp.Compare(r.ref.Changes, other.ref.Changes)) > 0
}

// Registry names the registry that n has.
func (n *Network) Registry() RegistryRef {
	r := n.roster.Load()
	return RegistryRef{r.ref.Changes, r.ref.Digest, r.outline()}
}

// Changes counts the amendments that n has. It is cheaper than Registry.
func (n *Network) Changes() uint32 { return n.roster.Load().ref.Changes }

// Amendments lists those that n has, oldest first. The caller must not change them.
func (n *Network) Amendments() []Amendment { return slices.Clip(n.roster.Load().amendments) }

// Revision counts a chain's changes since the genesis or its registration.
func (n *Network) Revision(id ChainID) uint32 { return n.roster.Load().chains[id-1].revision }

// Admitted returns the slot that admitted a change, or 0 if none has.
func (n *Network) Admitted(c *Change) Slot {
	r := n.roster.Load()
	is := func(v version) bool {
		return !r.outlined && v.revision == c.Revision && r.amendments[v.ref.Changes-1].Change.Digest(n) == c.Digest(n)
	}
	for e := r.revisedBy(c); e != nil && e.admitted != 0; e = e.before {
		if is(e.version) {
			return e.admitted
		}
	}
	for l := r.lineup; l.admitted != 0; l = l.before {
		if is(l.version) {
			return l.admitted
		}
	}
	return 0
}

// Registered returns the slot that admitted a chain, or 0 if it is in the genesis. Its slices begin in the next.
func (n *Network) Registered(id ChainID) Slot { return n.roster.Load().chains[id-1].registered }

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

// ExecutorsAt returns the executors who may sign a chain's report of a slot.
func (n *Network) ExecutorsAt(id ChainID, slot Slot) *Committee { return n.entryAt(id, slot).committee }

// Code implements codec.Value.
func (a *Amendment) Code(c *codec.Coder) {
	a.codeAdmitted(c)
	codec.Optional(c, &a.Handover)
	if a.Change.Era != nil {
		if c.Decoding() {
			a.Consent = new(Consent)
		}
		cmp.Or(a.Consent, new(Consent)).Code(c)
	}
}

func (a *Amendment) codeAdmitted(c *codec.Coder) {
	codec.Uint(c, &a.Slot)
	a.Change.Code(c)
}

// Code implements codec.Value.
func (r *RegistryRef) Code(c *codec.Coder) {
	const withOutline = 1 << 32
	count := uint64(r.Changes)
	if r.Outline != (sig.Hash{}) {
		count += withOutline
	}
	if codec.Uint(c, &count); c.Decoding() {
		*r = RegistryRef{Changes: uint32(count)}
	}
	if r.Changes > 0 {
		r.Digest.Code(c)
	}
	if count >= withOutline {
		if r.Outline.Code(c); count >= 2*withOutline || r.Changes == 0 || r.Outline == (sig.Hash{}) {
			c.Fail("the registry's outline is not valid")
		}
	}
}
