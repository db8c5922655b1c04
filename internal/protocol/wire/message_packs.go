package wire

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
)

// AskPacked asks a sequencer how far the sender's storage group is packed.
type AskPacked struct{}

// Packed answers AskPacked. It is the sequencer's word alone.
type Packed struct {
	Slot Slot // the sequencer's last
	At   Slot // the last up to there that has ordered a pack of the group, or zero
}

// AskCatalog asks a storage node of the same group for the ordered packs that end past a slot.
type AskCatalog struct{ After Slot }

// MaxCatalogEntries bounds those in one message.
const MaxCatalogEntries = 1024

// Catalog answers AskCatalog with the first of them. It is the node's word alone.
type Catalog struct{ Entries []CatalogEntry }

// MaxPackOffers bounds the offers in one message.
const MaxPackOffers = 64

// PackOffers is what a storage node tells its group of the packs that are not yet ordered, each second and after any news.
type PackOffers struct {
	Signs  bool   // the sender builds, vouches and gives receipts
	Zone   string // of its settings, if they name one
	Offers []PackOffer
	// Lacks has the slots of ordered packs whose stripes the sender has lost, or no longer relies on.
	Lacks spans.Set[Slot]
	// Holds has the slots of those whose stripes it has checked, and relies on.
	Holds spans.Set[Slot]
}

// PackOffer is what the sender knows of one pack.
type PackOffer struct {
	Pack     Pack
	Turn     uint32        // in which it was built
	Vouchers []Endorsement // of VoucherDigest, by ascending member
	Drafted  bool          // the sender serves every stripe
	Receipt  *PackReceipt  // the sender's, or nil
}

// AskChunk asks a storage node of the same group for a chunk of a pack.
type AskChunk struct {
	Request uint64
	Pack    Pack
	Stripe  uint8
	Row     uint32
}

// PackChunkBytes is what one proof of a pack covers.
const PackChunkBytes = 64 << 10

// Chunk is a part of a pack's stripe, with the proofs up to the stripe's root, and from there to the pack's.
type Chunk struct {
	Data             []byte
	InStripe, InPack []sig.Hash
}

// ChunkDigest is a Chunk without its data.
type ChunkDigest struct {
	Digest           sig.Hash
	InStripe, InPack []sig.Hash
}

// FoundChunk answers AskChunk. It has no data if the sender cannot serve that chunk now.
type FoundChunk struct {
	Request uint64
	Chunk
	Lost bool // the sender has looked, and that chunk of its stripe is missing or wrong. Release 0.6.0 never says so
	// Rebuilds comes in place of the proofs with a chunk of a stripe past the pack's own. It has the row's data chunks.
	Rebuilds []ChunkDigest
}

// Code implements codec.Value.
func (*AskPacked) Code(*codec.Coder) {}

// Code implements codec.Value.
func (p *Packed) Code(c *codec.Coder) {
	codec.Uint(c, &p.Slot)
	codec.Uint(c, &p.At)
}

// Code implements codec.Value.
func (o *PackOffers) Code(c *codec.Coder) {
	c.Bool(&o.Signs)
	codeZone(c, &o.Zone)
	codec.List(c, &o.Offers, MaxPackOffers)
	o.Lacks.Code(c)
	o.Holds.Code(c)
}

// Code implements codec.Value.
func (o *PackOffer) Code(c *codec.Coder) {
	o.Pack.Code(c)
	codec.Uint(c, &o.Turn)
	codec.List(c, &o.Vouchers, MaxMembers)
	c.Bool(&o.Drafted)
	codec.Optional(c, &o.Receipt)
}

// Code implements codec.Value.
func (a *AskChunk) Code(c *codec.Coder) {
	codec.Uint(c, &a.Request)
	a.Pack.Code(c)
	codec.Uint(c, &a.Stripe)
	codec.Uint(c, &a.Row)
}

// Code implements codec.Value.
func (k *Chunk) Code(c *codec.Coder) {
	c.Bytes(&k.Data, PackChunkBytes)
	CodeProof(c, &k.InStripe)
	CodeProof(c, &k.InPack)
}

// Code implements codec.Value.
func (f *FoundChunk) Code(c *codec.Coder) {
	codec.Uint(c, &f.Request)
	f.Chunk.Code(c)
	c.Mark('l', &f.Lost)
	added := len(f.Rebuilds) > 0
	if c.Mark('a', &added); !added {
		return
	} else if codec.List(c, &f.Rebuilds, MaxMembers); len(f.Rebuilds) == 0 {
		c.Fail("the list of digests is empty")
	}
}

// Code implements codec.Value.
func (d *ChunkDigest) Code(c *codec.Coder) {
	d.Digest.Code(c)
	CodeProof(c, &d.InStripe)
	CodeProof(c, &d.InPack)
}

// Code implements codec.Value.
func (a *AskCatalog) Code(c *codec.Coder) { codec.Uint(c, &a.After) }

// Code implements codec.Value.
func (g *Catalog) Code(c *codec.Coder) { codec.List(c, &g.Entries, MaxCatalogEntries) }
