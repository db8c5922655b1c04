package wire

import (
	"errors"
	"slices"

	"harborline.example/harborline/internal/codec"
)

// Epoch numbers the committees of sequencers from 0. Each has a range of views of its own, so a ballot names the
// keys that may sign it. The block that changes a sequencer's key is its epoch's last slot: the hand-over.
type Epoch uint32

// epochBits leaves each epoch three centuries of views, at a hundred a second.
const epochBits = 40

// Epoch returns the one that a view belongs to.
func (v View) Epoch() Epoch { return Epoch(v >> epochBits) }

// Start is the view before the epoch's first.
func (e Epoch) Start() View { return View(e) << epochBits }

// FinalHeader is a header with its proof.
type FinalHeader struct {
	Header   BlockHeader
	Finality Finality
}

// ProvenRegistry brings a client's registry up to that of a final block.
type ProvenRegistry struct {
	Header     BlockHeader
	Finality   Finality
	Amendments []Amendment // the last so many of those that the header commits to
}

// Why a proof does not hold.
var (
	ErrRegistryGap = errors.New("the amendments do not lead to the header's registry")
	ErrEpoch       = errors.New("the header is not of the sequencers that the known registry has for its slot")
)

// Learn verifies a registry, and adopts it unless n's is as new. Each committee of sequencers vouches for the
// amendments up to its hand-over, and so for the next committee.
func (n *Network) Learn(p *ProvenRegistry) error {
	if p.Header.Registry.Changes <= n.Registry().Changes {
		return nil
	}
	learnt := n.Clone()
	missing := int(p.Header.Registry.Changes) - int(learnt.Registry().Changes)
	if missing > len(p.Amendments) {
		return ErrRegistryGap
	}
	for list := p.Amendments[len(p.Amendments)-max(missing, 0):]; len(list) > 0; {
		count, proof := len(list), &FinalHeader{p.Header, p.Finality}
		if at := slices.IndexFunc(list, func(a Amendment) bool { return a.Handover != nil }); at >= 0 {
			count, proof = at+1, list[at].Handover
		}
		if err := learnt.learnUpTo(proof, list[:count]); err != nil {
			return err
		}
		list = list[count:]
	}
	n.Adopt(learnt)
	return nil
}

// learnUpTo takes amendments that were all admitted in n's epoch.
func (n *Network) learnUpTo(proof *FinalHeader, list []Amendment) error {
	r := n.roster.Load()
	if proof.Header.View.Epoch() != r.lineup.epoch {
		return ErrEpoch
	}
	if err := proof.Finality.Verify(n, &proof.Header); err != nil {
		return err
	}
	ref := r.ref
	for i := range list {
		ref = ref.after(&list[i])
	}
	if ref != proof.Header.Registry {
		return ErrRegistryGap
	}
	next := r.amended(list)
	if err := next.lineup.rules.known(); err != nil {
		return err
	}
	last := &next.amendments[len(next.amendments)-1]
	if next.proof, last.Handover = proof, nil; next.lineup.epoch != r.lineup.epoch {
		last.Handover = proof
	}
	n.roster.Store(next)
	return nil
}

// Excludes reports whether a header cannot be of the log whose registry n has learnt.
func (n *Network) Excludes(h *BlockHeader) bool {
	r := n.roster.Load()
	return r.proof != nil && h.Registry != r.ref &&
		(h.Registry.Changes == r.ref.Changes || (h.Registry.Changes < r.ref.Changes && h.Time > r.proof.Header.Time))
}

// NoteSlot takes the header of the last final slot that n's holder has read.
func (n *Network) NoteSlot(h *BlockHeader) {
	n.read.Store(&BlockHeader{Time: h.Time, Registry: h.Registry})
}

// RulesOut reports whether another registry cannot be of the log that n's holder has read. Changes that a restore has lost
// keep their proof, which anyone may show.
func (n *Network) RulesOut(other *Network) bool {
	h := n.read.Load()
	return h != nil && other.Excludes(h)
}

// Prove returns what Learn needs if it has so many amendments already. It returns nil if n has learnt no more.
func (n *Network) Prove(known uint32) *ProvenRegistry {
	r := n.roster.Load()
	if r.proof == nil || r.ref.Changes <= known {
		return nil
	}
	return &ProvenRegistry{Header: r.proof.Header, Finality: r.proof.Finality, Amendments: r.amendments[known:]}
}

// RegistryFile is the name of a file that holds what Saved returns.
const RegistryFile = "registry"

// ForgetChanges tells an operator how nodes unlearn the changes that a restore has lost.
const ForgetChanges = "stop all nodes, replace every file named " + RegistryFile + ", also in sequencers' data folders, " +
	"with one from the backup, or remove them if that has none"

const savedVersion = 1

func (p *ProvenRegistry) codeSaved(c *codec.Coder) {
	c.Version(savedVersion)
	p.Code(c)
}

// Saved encodes all that n has learnt, with its proof. It returns nil if that is nothing.
func (n *Network) Saved() []byte {
	if p := n.Prove(0); p != nil {
		return codec.Encode(codec.Func(p.codeSaved))
	}
	return nil
}

// Restore learns what Saved returned.
func (n *Network) Restore(saved []byte) error {
	p := new(ProvenRegistry)
	if err := codec.Decode(saved, codec.Func(p.codeSaved)); err != nil {
		return err
	}
	return n.Learn(p)
}

// Code implements codec.Value.
func (f *FinalHeader) Code(c *codec.Coder) {
	f.Header.Code(c)
	f.Finality.Code(c)
}

// Code implements codec.Value.
func (p *ProvenRegistry) Code(c *codec.Coder) {
	p.Header.Code(c)
	p.Finality.Code(c)
	codec.List(c, &p.Amendments, MaxList)
}
