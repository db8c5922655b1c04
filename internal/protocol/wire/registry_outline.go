package wire

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
)

// A client that uses a few chains needs only an outline of the registry, whose size does not grow with the usual changes. It has:
//
//   - the landmarks, which are the amendments that any client needs for good;
//   - a directory, with the present gateways and the name of each registered chain;
//   - for each of its chains, the registration, the checkpoints and the newest entry.
//
// Headers commit to all outlines at once. Later amendments apply to an outline as to the whole registry.

// ErrOutlined says that a Network must be given the whole registry, by Complete.
var ErrOutlined = errors.New("an outline of the registry cannot enter a new era")

// isLandmark decides what an outline keeps of the changes that are not of one chain.
func (c *Change) isLandmark() bool {
	return c.IsSwitch() || c.Admins != nil || c.Loss != nil || (c.Seat != nil && c.Seat.Role == RoleSequencer)
}

func (c *Change) ofStorage() bool {
	return c.Groups != nil || (c.Seat != nil && c.Seat.Role == RoleStorage)
}

// Outline proves one to a Network that has only its genesis.
type Outline struct {
	// Steps has one for each hand-over, and ends with the newest registry's.
	Steps          []OutlineStep
	Directory      Directory
	DirectoryProof []sig.Hash
	Chains         []OutlinedChain
}

// OutlineStep has the landmarks that a final header commits to, but for those of the steps before.
type OutlineStep struct {
	Landmarks Abstract
	Proof     FinalHeader
	// Rest is the Merkle root over that registry's directory and its chains' abstracts.
	Rest sig.Hash
}

// Abstract is some of a registry's amendments, oldest first.
type Abstract []Numbered

// Numbered is an amendment, without its proofs, and its place among all. The first is number 1.
type Numbered struct {
	Number uint32
	Amendment
}

// Directory is what an outline has of the gateways, and of the chains that are not in the genesis.
type Directory struct {
	Revision uint32 // of the lineup
	Gateways []Gateway
	Chains   []Registration
}

// Registration is a chain's name, and the slot that admitted it.
type Registration struct {
	Name string
	Slot Slot
}

// OutlinedChain is a chain's abstract, with its Merkle proof. The directory is leaf 0, and a chain's leaf is its id.
type OutlinedChain struct {
	ID       ChainID
	Abstract Abstract
	Proof    []sig.Hash
}

func (a *Numbered) after(landmarks sig.Hash) sig.Hash {
	return sig.Digest("harborline/landmark/1", &landmarks, a)
}

func (e *Abstract) digest() sig.Hash  { return sig.Digest("harborline/abstract/1", e) }
func (d *Directory) digest() sig.Hash { return sig.Digest("harborline/directory/1", d) }

func outlineDigest(landmarks, rest sig.Hash) sig.Hash {
	return sig.Digest("harborline/outline/1", &landmarks, &rest)
}

// derived is what a roster works out for outlines, once it is asked.
type derived struct {
	digest, hashing, stepping sync.Once

	outline sig.Hash
	tree    merkle.Tree
	steps   []OutlineStep
}

// setOutline takes a final header's word, since only nodes need to know what their rules put into an outline.
func (r *roster) setOutline(digest sig.Hash) {
	r.derived.digest.Do(func() { r.derived.outline = digest })
}

// hasOutline is false for a switch of the rules, which older clients must be able to read.
func (r *roster) hasOutline() bool {
	count := len(r.amendments)
	return count > 0 && !r.outlined && r.lineup.rules.Since4() && len(r.lineup.eras) == 0 && r.amendments[count-1].Change.Rules == 0
}

// outline returns what a header with this registry commits to, or zero.
func (r *roster) outline() sig.Hash {
	r.derived.digest.Do(func() {
		if r.hasOutline() {
			r.derived.outline = outlineDigest(r.lineup.landmarks, r.tree().Root())
		}
	})
	return r.derived.outline
}

func (r *roster) tree() merkle.Tree {
	r.derived.hashing.Do(func() {
		leaves := append(make([]sig.Hash, 0, 1+len(r.chains)), r.directory().digest())
		for _, e := range r.chains {
			if e.leaf.Load() == nil {
				e.leaf.Store(new(r.abstractOf(e).digest()))
			}
			leaves = append(leaves, *e.leaf.Load())
		}
		r.derived.tree = merkle.New(leaves)
	})
	return r.derived.tree
}

func (r *roster) directory() *Directory {
	d := &Directory{Revision: r.lineup.revision, Gateways: r.lineup.gateways}
	for _, e := range r.chains {
		if e.registered != 0 {
			d.Chains = append(d.Chains, Registration{e.Name, e.registered})
		}
	}
	return d
}

func (r *roster) abstractOf(e *entry) *Abstract {
	var abstract Abstract
	for newest := true; e != nil && e.admitted != 0; e = e.before {
		a := &r.amendments[e.ref.Changes-1]
		if a.Change.Checkpoint != nil || newest || e.before == nil {
			abstract = append(abstract, Numbered{e.ref.Changes, *a})
		}
		newest = newest && a.Change.Checkpoint != nil
	}
	slices.Reverse(abstract)
	return &abstract
}

// Outline proves that of some chains, and skips the names that it does not know. It returns nil if a header on the way
// commits to none, as after a recovery.
func (n *Network) Outline(chains []string) *Outline {
	n = n.Clone()
	r := n.roster.Load()
	if r.derived.stepping.Do(func() { r.derived.steps = n.outlineSteps() }); r.derived.steps == nil {
		return nil
	}
	o := &Outline{Steps: r.derived.steps, Directory: *r.directory(), DirectoryProof: r.tree().Proof(0)}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(chains))) {
		if id, known := r.names[name]; known {
			o.Chains = append(o.Chains, OutlinedChain{id, *r.abstractOf(r.chain(id)), r.tree().Proof(int(id))})
		}
	}
	return o
}

func (n *Network) outlineSteps() (steps []OutlineStep) {
	r := n.roster.Load()
	if r.proof == nil || !r.hasOutline() {
		return nil
	}
	var landmarks Abstract
	for i, a := range r.amendments {
		if a.Change.isLandmark() {
			landmarks = append(landmarks, Numbered{uint32(i + 1), a})
		}
		proof := a.Handover
		if i == len(r.amendments)-1 {
			proof = r.proof
		} else if proof == nil || r.lineup.at(proof.Header.Slot+1).epoch == proof.Header.View.Epoch() {
			continue
		}
		if proof.Header.Registry.Outline == (sig.Hash{}) {
			return nil
		}
		steps, landmarks = append(steps, OutlineStep{landmarks, *proof, n.After(a.Slot).roster.Load().tree().Root()}), nil
	}
	return steps
}

// LimitedTo returns a Clone that may learn only an outline of these chains. All that it says of another chain, but for its name
// and when it was registered, means nothing. Nor does what it says of storage nodes.
func (n *Network) LimitedTo(chains []string) *Network {
	limited := n.Clone()
	if limited.roster.Load().outlined && slices.ContainsFunc(chains, func(chain string) bool { return !n.Covers(chain) }) {
		limited = n.Unamended() // its outline has no keys for that chain
	}
	limited.limits = slices.Clone(chains)
	return limited
}

// Covers reports whether n is not limited to other chains than this one.
func (n *Network) Covers(chain string) bool {
	return len(n.limits) == 0 || slices.Contains(n.limits, chain)
}

// Limits returns the chains that n is limited to, or nil.
func (n *Network) Limits() []string { return n.limits }

// LearnOutline verifies one for the chains that n is limited to, and adopts it unless n has learnt anything.
func (n *Network) LearnOutline(o *Outline) error {
	start := n.roster.Load()
	if start.ref.Changes > 0 {
		return nil
	} else if len(o.Steps) == 0 || len(n.limits) == 0 {
		return ErrRegistryGap
	}
	r, all, landmarks := start.clone(), Abstract(nil), sig.Hash{}
	for i := range o.Steps {
		step := &o.Steps[i]
		if step.Proof.Header.View.Epoch() != r.lineup.epoch {
			return ErrEpoch
		} else if err := step.Proof.Finality.Verify(n.with(r), &step.Proof.Header); err != nil {
			return err
		}
		for k := range step.Landmarks {
			landmarks = step.Landmarks[k].after(landmarks)
		}
		if outlineDigest(landmarks, step.Rest) != step.Proof.Header.Registry.Outline {
			return ErrRegistryGap
		}
		r.applyAll(step.Landmarks)
		all = append(all, step.Landmarks...)
	}
	last := &o.Steps[len(o.Steps)-1]
	if err := r.takeChains(o, last.Rest, n.limits); err != nil {
		return err
	}
	for _, chain := range o.Chains {
		all = append(all, chain.Abstract...)
	}
	slices.SortFunc(all, func(a, b Numbered) int { return cmp.Compare(a.Number, b.Number) })
	for _, a := range all {
		r.amendments = append(r.amendments, a.Amendment)
	}
	if err := checkClientFormat(r.amendments); err != nil {
		return err
	}
	l := *r.lineup
	l.revision = o.Directory.Revision
	l.setGateways(o.Directory.Gateways)
	r.putLineup(&l)
	r.outlined, r.ref = true, last.Proof.Header.Registry.history()
	r.setOutline(last.Proof.Header.Registry.Outline)
	n.roster.CompareAndSwap(start, r)
	return nil
}

// takeChains leaves only the names of the chains that are not wanted, whose keys in the genesis may have been replaced.
func (r *roster) takeChains(o *Outline, root sig.Hash, wanted []string) error {
	inGenesis, abstracts := slices.Clone(r.chains), map[ChainID]Abstract{}
	leaves := 1 + len(inGenesis) + len(o.Directory.Chains)
	for _, chain := range o.Chains {
		if !merkle.Verify(root, chain.Abstract.digest(), int(chain.ID), leaves, chain.Proof) {
			return ErrRegistryGap
		}
		abstracts[chain.ID] = chain.Abstract
	}
	if !merkle.Verify(root, o.Directory.digest(), 0, leaves, o.DirectoryProof) {
		return ErrRegistryGap
	}
	var all []Registration
	for _, e := range inGenesis {
		all = append(all, Registration{Name: e.Name})
	}
	for i, chain := range append(all, o.Directory.Chains...) {
		if abstract, given := abstracts[ChainID(i+1)]; given {
			r.applyAll(abstract)
		} else if slices.Contains(wanted, chain.Name) {
			return ErrRegistryGap
		} else {
			r.put(&entry{Chain: Chain{Name: chain.Name}, version: version{admitted: chain.Slot}, registered: chain.Slot})
		}
	}
	return nil
}

func (r *roster) applyAll(abstract Abstract) {
	for i := range abstract {
		a := &abstract[i]
		r.apply(&a.Amendment, version{revision: a.Change.Revision, admitted: a.Slot, ref: RegistryRef{Changes: a.Number}})
	}
}

// Unamended returns a Network with only n's genesis.
func (n *Network) Unamended() *Network {
	first, _ := NewNetwork(n.Genesis) // it has passed before
	return first
}

// Complete takes on what Unamended has learnt as a client, by the rules for entering an era.
func (n *Network) Complete(whole *Network) error {
	if whole.EraRank().Compare(n.EraRank()) < 0 || whole.Era() == n.ID {
		return ErrOtherEra
	}
	return n.adoptEra(whole, asClient)
}

// extends reports whether n's amendments begin with all of another registry's.
func (n *Network) extends(other RegistryRef) bool {
	var ref RegistryRef
	for _, a := range n.Amendments()[:min(other.Changes, uint32(len(n.Amendments())))] {
		ref = ref.after(&a)
	}
	return ref == other.history()
}

// Code implements codec.Value.
func (o *Outline) Code(c *codec.Coder) {
	codec.Each(c, &o.Steps, maxEpoch, func(c *codec.Coder, s *OutlineStep) {
		s.Landmarks.Code(c)
		s.Proof.Code(c)
		s.Rest.Code(c)
	})
	o.Directory.Code(c)
	codec.List(c, &o.DirectoryProof, MaxList)
	codec.Each(c, &o.Chains, MaxChains, func(c *codec.Coder, chain *OutlinedChain) {
		codec.Uint(c, &chain.ID)
		chain.Abstract.Code(c)
		codec.List(c, &chain.Proof, MaxList)
	})
}

// Code implements codec.Value.
func (e *Abstract) Code(c *codec.Coder) { codec.List(c, (*[]Numbered)(e), math.MaxInt32) }

// Code implements codec.Value.
func (a *Numbered) Code(c *codec.Coder) {
	codec.Uint(c, &a.Number)
	a.codeAdmitted(c)
}

// Code implements codec.Value.
func (d *Directory) Code(c *codec.Coder) {
	codec.Uint(c, &d.Revision)
	codec.List(c, &d.Gateways, MaxMembers)
	codec.Each(c, &d.Chains, MaxChains, func(c *codec.Coder, r *Registration) {
		c.String(&r.Name, MaxNameBytes)
		codec.Uint(c, &r.Slot)
	})
}
