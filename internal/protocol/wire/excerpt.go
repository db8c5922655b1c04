package wire

import (
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
)

// MaxPageOutcomes is the most outcomes under one attestation.
const MaxPageOutcomes = 4096

// Excerpt is some of the outcomes under an attestation, with one proof for them all. It lets a chain sign a slot once,
// and yet send each gateway only its own outcomes.
type Excerpt struct {
	Indexes  []uint32 // ascending
	Outcomes []byte   // encoded, since a gateway opens only one replica's
	Siblings []sig.Hash
}

// Excerpt picks outcomes by ascending indexes. The tree must be the list's.
func (list Outcomes) Excerpt(tree merkle.Tree, indexes []uint32) Excerpt {
	e := Excerpt{Indexes: indexes}
	e.Pick(list, tree)
	return e
}

// Pick makes the excerpt that of its Indexes, in the memory that it has.
func (e *Excerpt) Pick(list Outcomes, tree merkle.Tree) {
	const usualBytes = 192
	picked := codec.Func(func(c *codec.Coder) {
		codec.Each(c, &e.Indexes, MaxPageOutcomes, func(c *codec.Coder, i *uint32) { list[*i].Code(c) })
	})
	e.Outcomes = codec.Append(slices.Grow(e.Outcomes[:0], usualBytes*len(e.Indexes)), picked)
	e.Siblings = tree.AppendSiblings(e.Siblings[:0], e.Indexes)
}

// Open gives each outcome a proof of its own. It returns nil unless the attestation covers them all.
func (e *Excerpt) Open(a *Attestation) []ProvenOutcome {
	var list Outcomes
	indexed := codec.Func(func(c *codec.Coder) { codec.List(c, (*[]Outcome)(&list), len(e.Indexes)) })
	if a.Count > MaxPageOutcomes || codec.Decode(e.Outcomes, indexed) != nil {
		return nil
	}
	proofs := merkle.Proofs(a.Outcomes, a.Count, e.Indexes, list.leaves(), e.Siblings)
	if proofs == nil {
		return nil
	}
	proven := make([]ProvenOutcome, len(list))
	for i := range list {
		proven[i] = ProvenOutcome{list[i], e.Indexes[i], proofs[i]}
	}
	return proven
}

// Bytes is about the memory that the excerpt takes.
func (e *Excerpt) Bytes() int {
	return 4*len(e.Indexes) + len(e.Outcomes) + len(sig.Hash{})*len(e.Siblings)
}

// Code implements codec.Value.
func (e *Excerpt) Code(c *codec.Coder) {
	codec.Uints(c, &e.Indexes, MaxPageOutcomes)
	c.Bytes(&e.Outcomes, MaxFrameBytes)
	codec.List(c, &e.Siblings, MaxPageOutcomes)
}
