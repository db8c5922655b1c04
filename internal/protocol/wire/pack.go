package wire

import (
	"errors"
	"math"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
)

// Limits of a pack. The largest slot has 4 GiB of sections, so any slot fits in one.
const (
	MaxPackBytes      = 64 << 30
	MaxPackIndexBytes = 32 << 20
)

// MaxBlockPacks bounds the signatures that a block's certificates take to check.
const MaxBlockPacks = 4

// PacksStalledAfter is well past the turn of an absent builder, and the wait for an absent signer.
const PacksStalledAfter = 10 * time.Minute

// PacksBehindAfter is well past the lag that the wait for an absent signer leaves.
const PacksBehindAfter = 5 * time.Minute

const packVersion = 1

// Pack names one storage group's history of the slots from First through Last. Package pack has the format of its bytes.
type Pack struct {
	Coding      Coding // of its stripes, of which the group's member i keeps number i
	First, Last Slot
	LastBlock   sig.Hash // ties it to one log, since a recovery may give the same slots other blocks
	Bytes       uint64   // of its body, before coding
	IndexBytes  uint32   // at the body's end
	Root        sig.Hash // over every chunk of every stripe
}

// PackCertificate proves that members of a storage group have read their stripes of a pack back from where they keep them.
type PackCertificate struct {
	Pack     Pack
	Receipts []PackReceipt // by ascending member
}

// PackReceipt is a storage node's signature of ReceiptDigest. It expires, so that a node which has lost its stripe can wait it out.
type PackReceipt struct {
	Endorsement
	Until Slot // no later slot may order it
}

// OrderedPack is a certificate in a block.
type OrderedPack struct {
	PackCertificate
	Prev Slot // that ordered the group's previous pack, or zero
}

// CatalogEntry is a pack, and the slot that ordered it.
type CatalogEntry struct {
	Pack Pack
	At   Slot
}

// Empty reports whether the pack only passes over its slots, some of whose blocks are lost. It has no stripes, and lets no shard go.
func (p *Pack) Empty() bool { return p.Bytes == 0 }

// Until is the last slot that may order the certificate.
func (cert *PackCertificate) Until() Slot {
	until := Slot(math.MaxUint64)
	for _, r := range cert.Receipts {
		until = min(until, r.Until)
	}
	return until
}

// Slots are those that the pack has.
func (p *Pack) Slots() spans.Span[Slot] { return spans.Of(p.First-1, p.Last) }

// ID names the pack, and its files.
func (p *Pack) ID() sig.Hash { return sig.Digest("harborline/pack/1", p) }

// VoucherDigest is what a storage node signs once it has checked all of the pack against the log. The turn is its builder's.
func (p *Pack) VoucherDigest(n *Network, turn uint32) sig.Hash {
	return n.EraDigest("harborline/pack-voucher/1", codec.Func(func(c *codec.Coder) {
		p.Code(c)
		codec.Uint(c, &turn)
	}))
}

// ReceiptDigest is what a storage node signs once the pack has its vouchers, and the node has read its own stripe back.
func (p *Pack) ReceiptDigest(n *Network, until Slot) sig.Hash {
	return n.EraDigest("harborline/pack-receipt/1", codec.Func(func(c *codec.Coder) {
		p.Code(c)
		codec.Uint(c, &until)
	}))
}

// Check holds the pack to the limits that need no registry.
func (p *Pack) Check() error {
	switch {
	case p.Coding.Needed == 0 || p.Coding.Needed > p.Coding.Shards:
		return errors.New("a pack must need from one to all of its stripes")
	case p.First == 0 || p.Last < p.First:
		return errors.New("a pack must have a slot")
	case p.Bytes > MaxPackBytes || p.IndexBytes > MaxPackIndexBytes:
		return errors.New("the pack or its index is too large")
	case p.Empty():
		if *p != (Pack{Coding: p.Coding, First: p.First, Last: p.Last}) {
			return errors.New("an empty pack has no index, root or block")
		}
	case p.IndexBytes == 0 || uint64(p.IndexBytes) >= p.Bytes:
		return errors.New("a pack must have frames and an index")
	}
	return nil
}

// Code implements codec.Value.
func (p *Pack) Code(c *codec.Coder) {
	c.Version(packVersion)
	p.Coding.Code(c)
	codec.Uint(c, &p.First)
	codec.Uint(c, &p.Last)
	p.LastBlock.Code(c)
	codec.Uint(c, &p.Bytes)
	codec.Uint(c, &p.IndexBytes)
	p.Root.Code(c)
}

// Code implements codec.Value.
func (cert *PackCertificate) Code(c *codec.Coder) {
	cert.Pack.Code(c)
	codec.List(c, &cert.Receipts, MaxMembers)
}

// Code implements codec.Value.
func (r *PackReceipt) Code(c *codec.Coder) {
	r.Endorsement.Code(c)
	codec.Uint(c, &r.Until)
}

// Code implements codec.Value.
func (o *OrderedPack) Code(c *codec.Coder) {
	o.PackCertificate.Code(c)
	codec.Uint(c, &o.Prev)
}

// Code implements codec.Value.
func (e *CatalogEntry) Code(c *codec.Coder) {
	e.Pack.Code(c)
	codec.Uint(c, &e.At)
}
