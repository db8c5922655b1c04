package wire

import (
	"errors"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Lane is a run of consecutively numbered batches from one gateway.
type Lane struct {
	Gateway uint8
	Nonce   uint64
}

// Coding says that a section has Shards shards, any Needed of which rebuild it, and which storage group holds them.
type Coding struct{ Needed, Shards, Group uint8 }

// SectionRef commits to one chain's part of a batch.
type SectionRef struct {
	Chain  ChainID
	Length uint32   // of the section before coding
	Root   sig.Hash // over its shards
}

// BatchHeader describes a batch. Its digest is the batch's root.
type BatchHeader struct {
	Lane     Lane
	Sequence uint64 // from 0 in each lane
	LastSlot Slot   // no later slot may order it
	Coding   Coding
	// StorageEpoch names the storage nodes that sign for it. No slot with other ones may order it.
	StorageEpoch uint32
	Sections     []SectionRef // by ascending chain
}

// Certificate proves that a quorum of storage nodes have their shards of a batch on disk. Gateways send it to
// sequencers.
type Certificate struct {
	Header   BatchHeader
	Receipts []Endorsement // of ReceiptDigest
	MACs     []sig.MACs    // that came with each
	Legs     Legs          // a hint
}

// Root names the batch.
func (h *BatchHeader) Root() sig.Hash { return sig.Digest("harborline/batch/1", h) }

// Length is the sum of the sections' lengths.
func (h *BatchHeader) Length() (total uint64) {
	for _, s := range h.Sections {
		total += uint64(s.Length)
	}
	return total
}

// Check holds the header to the registry and the limits.
func (h *BatchHeader) Check(n *Network) error {
	if n.Member(NodeID{Role: RoleGateway, Index: h.Lane.Gateway}).Vacant() || h.Coding != n.CodingFor(h.Lane.Gateway) {
		return errors.New("the batch names an unknown gateway or another coding than the network's")
	}
	if len(h.Sections) == 0 || h.Length() > MaxBatchBytes {
		return errors.New("the batch is empty or too large")
	}
	for i, s := range h.Sections {
		if !n.HasChain(s.Chain) || s.Length == 0 || (i > 0 && s.Chain <= h.Sections[i-1].Chain) {
			return errors.New("the batch's sections must be non-empty, of known chains and in their order")
		}
	}
	return nil
}

// ReceiptDigest is what a storage node signs once its shards of a batch are on disk.
func ReceiptDigest(n *Network, root sig.Hash) sig.Hash {
	return n.EraDigest("harborline/receipt/1", &root)
}

// Code implements codec.Value.
func (l *Lane) Code(c *codec.Coder) {
	codec.Uint(c, &l.Gateway)
	codec.Uint(c, &l.Nonce)
}

// Code implements codec.Value.
func (coding *Coding) Code(c *codec.Coder) {
	codec.Uint(c, &coding.Needed)
	codec.Uint(c, &coding.Shards)
	codec.Uint(c, &coding.Group)
}

// Code implements codec.Value.
func (s *SectionRef) Code(c *codec.Coder) {
	codec.Uint(c, &s.Chain)
	codec.Uint(c, &s.Length)
	s.Root.Code(c)
}

// Code implements codec.Value.
func (h *BatchHeader) Code(c *codec.Coder) {
	h.codeBeforeSections(c)
	codeSections(c, &h.Sections)
}

func codeSections(c *codec.Coder, sections *[]SectionRef) { codec.List(c, sections, MaxChains) }

func (h *BatchHeader) codeBeforeSections(c *codec.Coder) {
	h.Lane.Code(c)
	codec.Uint(c, &h.Sequence)
	codec.Uint(c, &h.LastSlot)
	h.Coding.Code(c)
	codec.Uint(c, &h.StorageEpoch)
}

// Code implements codec.Value.
func (cert *Certificate) Code(c *codec.Coder) {
	cert.Header.Code(c)
	codec.List(c, &cert.Receipts, MaxMembers)
	codec.List(c, &cert.MACs, MaxMembers)
	cert.Legs.Code(c)
}
