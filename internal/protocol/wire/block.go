package wire

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Nonce is what a sequencer draws at its start. A final block that holds it was made after that start.
type Nonce struct {
	Sequencer uint8
	Value     uint64
}

// CertifiedBatch is a batch in a block.
type CertifiedBatch struct {
	Header  BatchHeader
	Signers []uint8 // the storage nodes in its certificate, or none if it was proposed on a hint
}

// SignerList names the storage nodes in the certificate of a batch that an earlier block has ordered on a hint.
type SignerList struct {
	Slot    Slot // of that block
	Group   uint8
	Root    sig.Hash
	Signers []uint8 // ascending
}

// Body is what a block orders. It leaves out the signatures that let it in, since the quorum that notarized the
// block vouches for them.
type Body struct {
	Batches []CertifiedBatch
	Reports []Report
	Nonces  []Nonce        // by ascending sequencer
	Changes []SignedChange // with their signatures, which the rules check
	Next    Succession
	// Base is the digest of the ledger's state before this block. It is zero except in the blocks that begin a page.
	Base sig.Hash
	// Packs, from version 6 on, have their signatures, which the rules check. No slice shows them.
	Packs []OrderedPack
	// SignerLists are also from version 6 on, and in no slice.
	SignerLists []SignerList
}

// Succession says who leads the view that directly follows a block's, if it builds on that block.
type Succession uint16

const (
	// InTurn leaves the lead to the sequencer whose turn that view is. So do the three values after it, which versions 1 to 5 of
	// the rules used for terms of several views.
	InTurn Succession = iota
	named  Succession = 4
)

// To names a sequencer, from version 6 of the rules on.
func To(seat uint8) Succession { return named + Succession(seat) }

// Named returns the sequencer that a succession names, if any.
func (s Succession) Named() (seat uint8, ok bool) { return uint8(s - named), s >= named }

// Digest is the value of BlockHeader.Body.
func (b *Body) Digest() sig.Hash { return sig.Digest("harborline/body/1", b) }

// Block is a header with its body.
type Block struct {
	Header BlockHeader
	Body   Body
}

// Code implements codec.Value.
func (n *Nonce) Code(c *codec.Coder) {
	codec.Uint(c, &n.Sequencer)
	codec.Uint(c, &n.Value)
}

// Code implements codec.Value.
func (b *CertifiedBatch) Code(c *codec.Coder) {
	b.Header.Code(c)
	codec.Uints(c, &b.Signers, MaxMembers)
}

// Code implements codec.Value.
func (b *Body) Code(c *codec.Coder) {
	codec.List(c, &b.Batches, MaxBlockBatches)
	codec.List(c, &b.Reports, MaxBlockReports)
	codec.List(c, &b.Nonces, MaxMembers)
	codec.List(c, &b.Changes, MaxBlockChanges)
	// Flags beside Next say which later fields follow, so that a body without them has the bytes that it had before version 4.
	const hasBase, hasPacks, hasSignerLists uint8 = 64, 32, 16
	flagged := uint8(min(b.Next, named))
	if b.Base != (sig.Hash{}) {
		flagged |= hasBase
	}
	if len(b.Packs) > 0 {
		flagged |= hasPacks
	}
	if len(b.SignerLists) > 0 {
		flagged |= hasSignerLists
	}
	if codec.Uint(c, &flagged); c.Decoding() {
		b.Base, b.Packs, b.SignerLists = sig.Hash{}, nil, nil
	}
	b.Next.code(c, Succession(flagged&^(hasBase|hasPacks|hasSignerLists)))
	if flagged&hasBase != 0 {
		if b.Base.Code(c); b.Base == (sig.Hash{}) {
			c.Fail("the base is zero")
		}
	}
	if flagged&hasPacks != 0 {
		if codec.List(c, &b.Packs, MaxBlockPacks); len(b.Packs) == 0 {
			c.Fail("the list of packs is empty")
		}
	}
	if flagged&hasSignerLists != 0 {
		if codec.List(c, &b.SignerLists, MaxBlockBatches); len(b.SignerLists) == 0 {
			c.Fail("there are no lists of signers")
		}
	}
}

// Code implements codec.Value.
func (l *SignerList) Code(c *codec.Coder) {
	codec.Uint(c, &l.Slot)
	codec.Uint(c, &l.Group)
	l.Root.Code(c)
	codec.Uints(c, &l.Signers, MaxMembers)
}

// code takes the kind, which has been coded with the flags.
func (s *Succession) code(c *codec.Coder, kind Succession) {
	if kind > named {
		c.Fail("unknown succession")
	} else if seat, _ := s.Named(); kind == named {
		codec.Uint(c, &seat)
		kind = To(seat)
	}
	if c.Decoding() {
		*s = kind
	}
}

// Code implements codec.Value.
func (b *Block) Code(c *codec.Coder) {
	b.Header.Code(c)
	b.Body.Code(c)
}
