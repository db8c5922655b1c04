package pack

import (
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// A parity stripe depends only on its number and on the data stripes. So a seat that its group has gained after a pack can keep one more,
// the added stripe of its own number, and any Needed stripes of either kind rebuild the pack.
//
// The pack's root does not cover an added stripe. Its chunks are only claims, and what counts is the data that they rebuild: RebuildClaimed
// holds that to digests which the root does cover.

// ErrFalseClaims says that no choice of the claimed chunks rebuilds a row.
var ErrFalseClaims = errors.New("the chunks of added stripes do not rebuild the row")

// IsAdded reports whether a stripe is past those that a pack was certified with.
func IsAdded(p *wire.Pack, stripe uint8) bool { return stripe >= p.Coding.Shards }

// AddedTree is what the holder of an added stripe keeps in place of a Tree.
type AddedTree struct {
	Leaves []sig.Hash // of its own chunks, by row
	Data   []Tree     // by data stripe
	// Maker has worked the stripe out, and signed for its leaves. Nothing else tells it from a forgery without reading the whole pack.
	Maker     sig.PublicKey
	Signature sig.Signature
}

func (t *AddedTree) digest(p *wire.Pack, stripe uint8) sig.Hash {
	root := merkle.New(t.Leaves).Root()
	return sig.Digest("harborline/added-stripe/1", p, &root, codec.Func(func(c *codec.Coder) { codec.Uint(c, &stripe) }))
}

// Of reports whether it is what its Maker has signed for one of a pack's added stripes.
func (t *AddedTree) Of(p *wire.Pack, stripe uint8) bool {
	if len(t.Leaves) != Rows(p) || len(t.Data) != int(p.Coding.Needed) {
		return false
	}
	for i := range t.Data {
		if !t.Data[i].Of(p, uint8(i)) {
			return false
		}
	}
	return t.Maker.Verify(t.digest(p, stripe), t.Signature)
}

// Prover takes a tree that has passed Of.
func (t *AddedTree) Prover() Prover {
	p := Prover{stripe: merkle.New(t.Leaves), maker: t.Maker}
	for i := range t.Data {
		p.data = append(p.data, t.Data[i].Prover())
	}
	return p
}

// MadeByAnother reports whether it is of an added stripe that none of some keys has worked out.
func (p Prover) MadeByAnother(keys ...sig.PublicKey) bool {
	return p.data != nil && !slices.Contains(keys, p.maker)
}

// claim checks a chunk of an added stripe against its maker's word.
func (p Prover) claim(row int, data []byte) (Checked, error) {
	if leaf(data) != p.stripe[0][row] {
		return Checked{}, fmt.Errorf("row %d of an added stripe: %w", row, ErrFalseChunk)
	}
	claim := Checked{Chunk: Chunk{Data: data}}
	for _, d := range p.data {
		claim.Rebuilds = append(claim.Rebuilds, wire.ChunkDigest{Digest: d.stripe[0][row], InStripe: d.stripe.Proof(row), InPack: d.inPack})
	}
	return claim, nil
}

// CheckClaim is CheckChunk for an added stripe. It proves the digests, and of the chunk only its length.
func CheckClaim(p *wire.Pack, row int, data []byte, rebuilds []wire.ChunkDigest) (Checked, error) {
	if err := errors.Join(p.Check(), checkAddress(p, Address{Row: row})); err != nil {
		return Checked{}, err
	}
	sound := len(data) == ChunkLength(p, row) && len(rebuilds) == int(p.Coding.Needed)
	for i := 0; i < len(rebuilds) && sound; i++ {
		sound = isProven(p, Address{uint8(i), row}, rebuilds[i])
	}
	if !sound {
		return Checked{}, fmt.Errorf("row %d of an added stripe: %w", row, ErrFalseChunk)
	}
	return Checked{Chunk: Chunk{Data: data}, Rebuilds: rebuilds}, nil
}

// RebuildClaimed is RebuildData for a row that goes on with claimed chunks, by stripe. rebuilds has passed CheckClaim. It tries each choice of as
// many claims as it needs, and returns the stripes whose claims it has had to do without. It changes the row only if it succeeds.
func RebuildClaimed(coding wire.Coding, row [][]byte, rebuilds []wire.ChunkDigest) (passedOver []uint8, _ error) {
	code, err := newCode(wire.Coding{Needed: coding.Needed, Shards: uint8(len(row))})
	if err != nil {
		return nil, err
	}
	var claims []uint8
	lacking, chosen := int(coding.Needed), make([][]byte, len(row))
	for stripe, data := range row {
		if data != nil && stripe < int(coding.Shards) {
			lacking, chosen[stripe] = lacking-1, data
		} else if data != nil {
			claims = append(claims, uint8(stripe))
		}
	}
	var try func(claims []uint8, lacking int) bool
	try = func(claims []uint8, lacking int) bool {
		if lacking <= 0 {
			tried := slices.Clone(chosen)
			sound := code.ReconstructData(tried) == nil
			for i := 0; i < len(rebuilds) && sound; i++ {
				sound = row[i] != nil || leaf(tried[i]) == rebuilds[i].Digest
			}
			if sound {
				copy(row, tried[:coding.Needed])
			}
			return sound
		} else if len(claims) < lacking {
			return false
		} else if chosen[claims[0]] = row[claims[0]]; try(claims[1:], lacking-1) {
			return true
		} else if chosen[claims[0]] = nil; !try(claims[1:], lacking) {
			return false
		}
		passedOver = append(passedOver, claims[0])
		return true
	}
	if len(rebuilds) != int(coding.Needed) || !try(claims, lacking) {
		return nil, ErrFalseClaims
	}
	return passedOver, nil
}

// Adder works out one added stripe. What its sink was given counts only if Finish succeeds.
type Adder struct {
	copier *Copier
	parity Parity
	stripe uint8
	sink   Sink
	buffer []byte
	leaves []sig.Hash
}

// NewAdder takes a pack that has passed its Check.
func NewAdder(p wire.Pack, stripe uint8, sink Sink) (*Adder, error) {
	copier, err := NewCopier(p, func(Address, []byte) error { return nil })
	if err != nil {
		return nil, err
	}
	parity, err := NewParity(wire.Coding{Needed: p.Coding.Needed, Shards: stripe + 1})
	return &Adder{copier: copier, parity: parity, stripe: stripe, sink: sink}, err
}

// AddRow takes the data chunks of the next row.
func (a *Adder) AddRow(data []Checked) (err error) {
	row := make([][]byte, len(data))
	for i := range data {
		row[i] = data[i].Data
	}
	if a.buffer, err = a.parity.Chunk(row, a.stripe, a.buffer); err != nil {
		return err
	}
	a.leaves = append(a.leaves, leaf(a.buffer))
	return errors.Join(a.sink(Address{a.stripe, len(a.leaves) - 1}, a.buffer), a.copier.AddRow(data))
}

// Finish fails with ErrUnsound unless the rows were the pack's.
func (a *Adder) Finish(maker *sig.Key) (*AddedTree, error) {
	built, err := a.copier.Finish()
	if err != nil {
		return nil, err
	}
	t := &AddedTree{Leaves: a.leaves, Data: built.Trees[:built.Pack.Coding.Needed], Maker: maker.Public()}
	t.Signature = maker.Sign(t.digest(&built.Pack, a.stripe))
	return t, nil
}

// Code implements codec.Value.
func (t *AddedTree) Code(c *codec.Coder) {
	c.Version(treeVersion)
	codec.List(c, &t.Leaves, wire.MaxPackBytes/ChunkBytes)
	codec.List(c, &t.Data, wire.MaxMembers)
	t.Maker.Code(c)
	t.Signature.Code(c)
}
