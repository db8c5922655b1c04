package proof

import (
	"errors"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Group is some of the outcomes that one attestation covers, with one Merkle proof for them all.
type Group struct {
	Attestation wire.SignedAttestation
	Outcomes    []Indexed  // by ascending index
	Proof       []sig.Hash // as merkle.Merge makes it
}

// Indexed is an outcome with its position under the attestation.
type Indexed struct {
	Index   uint32
	Outcome wire.Outcome
}

// Groups says for each group why it is not to be believed, or nil. Their signatures are checked as one batch.
func (j *Judge) Groups(groups []Group) []error {
	signed := make([]Signed, len(groups))
	for i := range groups {
		signed[i] = &groups[i].Attestation
	}
	faults := j.Check(signed...)
	var leaves []merkle.Node
	for i := range groups {
		g, a := &groups[i], &groups[i].Attestation.Statement
		leaves = leaves[:0]
		for k := range g.Outcomes {
			leaves = append(leaves, merkle.Node{Index: g.Outcomes[k].Index, Hash: g.Outcomes[k].Outcome.Digest()})
		}
		if !merkle.VerifyMany(a.Outcomes, leaves, a.Count, g.Proof) {
			faults[i] = errors.New("the outcomes are not ones that their attestation covers")
		}
	}
	return faults
}

// Leg returns the outcome at a position of a group that holds.
func (g *Group) Leg(position int) Leg {
	o := &g.Outcomes[position]
	return Leg{wire.ProvenOutcome{Outcome: o.Outcome, Index: o.Index}, &g.Attestation.Statement}
}

// Code implements codec.Value.
func (g *Group) Code(c *codec.Coder) {
	g.Attestation.Code(c)
	codec.Each(c, &g.Outcomes, wire.MaxList, func(c *codec.Coder, o *Indexed) {
		codec.Uint(c, &o.Index)
		o.Outcome.Code(c)
	})
	codec.List(c, &g.Proof, wire.MaxList)
}
