package wire

import (
	"errors"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
)

// BlockHeader heads a block. Once the block is final it is a slot.
type BlockHeader struct {
	Slot    Slot
	View    View
	Parent  sig.Hash  // the network's id, in slot 1
	Time    Time      // never before the parent's
	Lagging []ChainID // ascending: those with work older than ReportAge that no admitted report covers
	Topics  uint32    // the leaves under Slices: the overview, each chain, and from version 6 of the rules a brief
	Slices  sig.Hash  // Merkle root over the slices, by topic
	Body    sig.Hash
	// Registry includes this block's own changes, and so is the one in force in the next slot.
	Registry RegistryRef
}

// Hash names the block.
func (h *BlockHeader) Hash() sig.Hash { return sig.Digest("harborline/block/1", h) }

// VoteKind is one of the things that a sequencer can say in a view.
type VoteKind uint8

// The kinds of vote.
const (
	Notarize VoteKind = iota + 1
	Nullify
	Finalize
	Abandon // nullifies a run of views at once, since version 6 of the rules
)

// MaxAbandoned is how many views one vote may give up.
const MaxAbandoned = 64

// Ballot is the content of a vote. Block is zero for Nullify and Abandon.
type Ballot struct {
	Kind  VoteKind
	View  View
	Block sig.Hash
	From  View // the first of the views that Abandon gives up, of which View is the last; otherwise zero
}

// Digest is what a sequencer signs. It names the era that the view belongs to.
func (b Ballot) Digest(n *Network) sig.Hash {
	return sig.Digest("harborline/vote/1", n.eraOf(b.View.Epoch()), &b)
}

// Finality proves that a block is final: a quorum voted to finalize it, or the last of these descendants. A block
// that an era's record names is final by that alone.
type Finality struct {
	Descendants []BlockHeader
	Votes       []Endorsement
}

// Verify checks the proof for a header. n must have learnt the hand-overs before its slot.
func (f *Finality) Verify(n *Network, header *BlockHeader) error {
	var batch sig.Batch
	err := f.Queue(n, header, &batch)
	if err == nil && !batch.AllValid() {
		return ErrNoQuorum
	}
	return err
}

// Queue is Verify, but leaves the signatures to a batch.
func (f *Finality) Queue(n *Network, header *BlockHeader, batch *sig.Batch) error {
	if kept, named := n.keptBlock(header.Slot); named && header.Hash() == kept {
		return nil
	}
	return f.queueVotes(n, Finalize, header, batch)
}

func (f *Finality) queueVotes(n *Network, kind VoteKind, header *BlockHeader, batch *sig.Batch) error {
	sequencers, err := n.SequencersOf(header)
	if err != nil {
		return err
	}
	hash, view := header.Hash(), header.View
	for i := range f.Descendants {
		child := &f.Descendants[i]
		if child.Parent != hash || child.View.Epoch() != view.Epoch() {
			return errBrokenChain
		}
		hash, view = child.Hash(), child.View
	}
	return sequencers.Queue(batch, Ballot{Kind: kind, View: view, Block: hash}.Digest(n), f.Votes)
}

// Overview is the topic that gateways and storage nodes follow. Every other topic is a chain.
const Overview ChainID = 0

// Slice is what one topic is shown of a slot.
//
// A chain's slice has the batches with a section for it, cut down to that section; its own admitted reports;
// and the other reports that name it. Each report is cut down to the verdicts that name the chain. The overview
// has every batch whole, and every report without its verdicts. Only chains are shown the reports that the ledger has cast.
type Slice struct {
	Prev    Slot // the last earlier slot in which this topic's slice was not empty, or 0
	Batches []OrderedBatch
	Reports []Report // in the block's order
}

// OrderedBatch is a batch in a slice.
type OrderedBatch struct {
	Index  uint16   // its position in the block
	Root   sig.Hash // of the whole header
	Header BatchHeader
	// Signers are the storage nodes in its certificate, ascending. Only the overview has them, and not for a
	// batch that was proposed before its certificate.
	Signers []uint8
}

// Empty reports whether the slot had nothing for the topic.
func (s *Slice) Empty() bool { return len(s.Batches) == 0 && len(s.Reports) == 0 }

const sliceTag = "harborline/slice/1"

// Digest is the slice's leaf under BlockHeader.Slices.
func (s *Slice) Digest() sig.Hash { return sig.Digest(sliceTag, s) }

// ProvenSlice is a slice with all that is needed to trust it.
type ProvenSlice struct {
	Header   BlockHeader
	Finality Finality
	Topic    ChainID
	Slice    Slice
	Proof    []sig.Hash
	// Amendments are the last of those that the header commits to, if the receiver lacks them.
	Amendments []Amendment
	// MACs, by ascending sequencer, can stand in for Finality with the one follower that they are meant for.
	MACs []VoteMAC

	totals *Totals // if only a brief of the overview has come
}

// VoteMAC is a sequencer's MAC of its ballot to finalize a block.
type VoteMAC struct {
	Index uint8
	MAC   sig.MAC
}

// InHeader reports whether the header commits to the slice.
func (p *ProvenSlice) InHeader() bool {
	if p.totals != nil {
		return p.briefInHeader()
	}
	return merkle.Verify(p.Header.Slices, p.Slice.Digest(), int(p.Topic), int(p.Header.Topics), p.Proof)
}

// Verify checks that the slice is its topic's in a final block.
func (p *ProvenSlice) Verify(n *Network) error {
	if !p.InHeader() {
		return errors.New("the slice is not the one that its header commits to")
	}
	return p.Finality.Verify(n, &p.Header)
}

// Teach gives n the registry of the slice's header, unless it has that or a newer one. It comes before Verify,
// which may need it. It never changes the era.
func (p *ProvenSlice) Teach(n *Network) error {
	if p.Header.Registry.Changes <= n.Registry().Changes {
		return nil
	} else if n.otherEraIn(p.Amendments) != nil {
		return ErrOtherEra
	}
	return n.Learn(&ProvenRegistry{Header: p.Header, Finality: p.Finality, Amendments: p.Amendments})
}

// Code implements codec.Value.
func (h *BlockHeader) Code(c *codec.Coder) {
	codec.Uint(c, &h.Slot)
	codec.Uint(c, &h.View)
	h.Parent.Code(c)
	codec.Uint(c, &h.Time)
	codec.Uints(c, &h.Lagging, MaxChains)
	codec.Uint(c, &h.Topics)
	h.Slices.Code(c)
	h.Body.Code(c)
	h.Registry.Code(c)
}

// Code implements codec.Value.
func (b *Ballot) Code(c *codec.Coder) {
	codec.Uint(c, &b.Kind)
	codec.Uint(c, &b.View)
	switch b.Kind {
	case Notarize, Finalize:
		b.Block.Code(c)
	case Nullify:
	case Abandon:
		if codec.Uint(c, &b.From); b.From > b.View || b.View-b.From >= MaxAbandoned {
			c.Fail("the run of views is empty or too long")
		}
	default:
		c.Fail("unknown kind of vote")
	}
}

// Code implements codec.Value.
func (f *Finality) Code(c *codec.Coder) {
	codec.List(c, &f.Descendants, MaxList)
	codec.List(c, &f.Votes, MaxMembers)
}

// Code implements codec.Value.
func (s *Slice) Code(c *codec.Coder) {
	codec.Uint(c, &s.Prev)
	codec.List(c, &s.Batches, MaxBlockBatches)
	codec.List(c, &s.Reports, MaxBlockReports)
}

// Code implements codec.Value.
func (b *OrderedBatch) Code(c *codec.Coder) {
	codec.Uint(c, &b.Index)
	b.Root.Code(c)
	b.Header.Code(c)
	codec.Uints(c, &b.Signers, MaxMembers)
}

// Code implements codec.Value.
func (p *ProvenSlice) Code(c *codec.Coder) { p.codeAround(c, p.Slice.Code) }

func (p *ProvenSlice) codeAround(c *codec.Coder, codeSlice func(*codec.Coder)) {
	p.Header.Code(c)
	p.Finality.Code(c)
	codec.Uint(c, &p.Topic)
	codeSlice(c)
	CodeProof(c, &p.Proof)
	codec.List(c, &p.Amendments, MaxList)
	codec.List(c, &p.MACs, MaxMembers)
}

// Code implements codec.Value.
func (v *VoteMAC) Code(c *codec.Coder) {
	codec.Uint(c, &v.Index)
	v.MAC.Code(c)
}
