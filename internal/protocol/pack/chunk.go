package pack

import (
	"fmt"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// ChunkBytes is what one proof covers, and so the least that a read or an audit fetches.
const ChunkBytes = wire.PackChunkBytes

const treeVersion = 1

// Address names a chunk. It lies Row * ChunkBytes into its stripe.
type Address struct {
	Stripe uint8
	Row    int
}

// Chunk is a holder's answer to a read, an audit or a repair.
type Chunk = wire.Chunk

func rowBytes(coding wire.Coding) uint64 { return uint64(coding.Needed) * ChunkBytes }

func divideUp(a, b uint64) uint64 { return (a + b - 1) / b }

// Rows is the number of chunks in each stripe. Like the other measures, it takes a pack that has passed its Check.
func Rows(p *wire.Pack) int { return int(divideUp(p.Bytes, rowBytes(p.Coding))) }

// StripeBytes is the length of each stripe, without its Tree.
func StripeBytes(p *wire.Pack) uint64 { return divideUp(p.Bytes, uint64(p.Coding.Needed)) }

// ChunkLength is the length of each chunk in one of the pack's rows.
func ChunkLength(p *wire.Pack, row int) int {
	return int(min(StripeBytes(p)-uint64(row)*ChunkBytes, ChunkBytes))
}

// locate returns the chunk that has a byte of the body, and the byte's offset there.
func locate(p *wire.Pack, offset uint64) (Address, int) {
	row, inRow := int(offset/rowBytes(p.Coding)), int(offset%rowBytes(p.Coding))
	length := ChunkLength(p, row)
	return Address{uint8(inRow / length), row}, inRow % length
}

func checkAddress(p *wire.Pack, at Address) error {
	if at.Stripe >= p.Coding.Shards || at.Row < 0 || at.Row >= Rows(p) {
		return fmt.Errorf("row %d of stripe %d is %w", at.Row, at.Stripe, ErrNotInPack)
	}
	return nil
}

func leaf(chunk []byte) sig.Hash { return sig.DigestBytes("harborline/chunk/1", chunk) }

// Checked is a chunk that is known to be true, unless it is of an added stripe. It has its digest if a check has worked that out, so that
// nothing hashes it again.
type Checked struct {
	Chunk
	// Rebuilds is nil but in the chunk of an added stripe, which is only a claim. It has the true digests of the row's data chunks.
	Rebuilds []wire.ChunkDigest
	leaf     sig.Hash // or zero
}

func (c *Checked) digest() sig.Hash {
	if c.leaf == (sig.Hash{}) {
		return leaf(c.Data)
	}
	return c.leaf
}

// CheckChunk is the one check of reads, audits and repairs, and of a node that takes or adopts a stripe.
func CheckChunk(p *wire.Pack, at Address, c Chunk) (Checked, error) {
	if err := p.Check(); err != nil {
		return Checked{}, err
	} else if err := checkAddress(p, at); err != nil {
		return Checked{}, err
	}
	if len(c.Data) == ChunkLength(p, at.Row) {
		checked := Checked{Chunk: c, leaf: leaf(c.Data)}
		if isProven(p, at, wire.ChunkDigest{Digest: checked.leaf, InStripe: c.InStripe, InPack: c.InPack}) {
			return checked, nil
		}
	}
	return Checked{}, fmt.Errorf("row %d of stripe %d: %w", at.Row, at.Stripe, ErrFalseChunk)
}

func isProven(p *wire.Pack, at Address, d wire.ChunkDigest) bool {
	root, ok := merkle.Climb(d.Digest, at.Row, Rows(p), d.InStripe)
	return ok && merkle.Verify(p.Root, root, int(at.Stripe), int(p.Coding.Shards), d.InPack)
}

// Tree is what a holder keeps beside its stripe, so that it can prove a chunk without reading the others.
type Tree struct {
	Leaves []sig.Hash // by row
	InPack []sig.Hash
}

// Add takes the next true chunk of a stripe.
func (t *Tree) Add(c Checked) { t.Leaves, t.InPack = append(t.Leaves, c.digest()), c.InPack }

// Of reports whether it is the tree of one of a pack's stripes.
func (t *Tree) Of(p *wire.Pack, stripe uint8) bool {
	return len(t.Leaves) == Rows(p) && merkle.Verify(p.Root, merkle.New(t.Leaves).Root(), int(stripe), int(p.Coding.Shards), t.InPack)
}

// Prover adds the proofs to one stripe's chunks.
type Prover struct {
	stripe merkle.Tree
	inPack []sig.Hash
	// These are for an added stripe.
	data  []Prover
	maker sig.PublicKey
}

// Prover trusts the tree, since a damaged one only makes chunks fail CheckChunk.
func (t *Tree) Prover() Prover { return Prover{stripe: merkle.New(t.Leaves), inPack: t.InPack} }

// Chunk returns a row's data with its proofs.
func (p Prover) Chunk(row int, data []byte) Chunk {
	return Chunk{Data: data, InStripe: p.stripe.Proof(row), InPack: p.inPack}
}

// Check takes what a holder has read of its own stripe, of either kind.
func (p Prover) Check(of *wire.Pack, at Address, data []byte) (Checked, error) {
	if p.data != nil {
		return p.claim(at.Row, data)
	}
	return CheckChunk(of, at, p.Chunk(at.Row, data))
}

// Own is Chunk for the very data from which the node has made the tree.
func (p Prover) Own(row int, data []byte) Checked {
	return Checked{Chunk: p.Chunk(row, data), leaf: p.stripe[0][row]}
}

// Code implements codec.Value.
func (t *Tree) Code(c *codec.Coder) {
	c.Version(treeVersion)
	codec.List(c, &t.Leaves, wire.MaxPackBytes/ChunkBytes)
	wire.CodeProof(c, &t.InPack)
}
