package wire

import (
	"errors"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
)

// Outcome is how a submission ended on one chain.
type Outcome struct {
	ID     ID
	Place  Place
	Reason Reason
	// Culprit is the chain that an abort is due to: the one that said no, lagged, or gave no verdict.
	Culprit ChainID
	Result  []byte // JSON, of this chain's leg, if it committed
	Events  []Event
}

// Event is something that a committed call announced.
type Event struct {
	Name string
	Data []byte // JSON
}

// Outcomes are those that became final on one chain in one slot, in the order of the chain's serial history.
type Outcomes []Outcome

// Digest is the outcome's leaf under Attestation.Outcomes.
func (o *Outcome) Digest() sig.Hash { return sig.Digest("harborline/outcome/1", o) }

// Tree commits to the outcomes.
func (list Outcomes) Tree() merkle.Tree { return merkle.New(list.leaves()) }

func (list Outcomes) leaves() []sig.Hash {
	leaves := make([]sig.Hash, len(list))
	for i := range list {
		leaves[i] = list[i].Digest()
	}
	return leaves
}

// Absence states that no entry of an id took a place on a chain in any slot with a time from From to Until.
type Absence struct {
	Chain       ChainID
	ID          ID
	From, Until Time
}

// AbsenceOf is the statement that proves a submission expired: it covers all its period of validity.
func AbsenceOf(n *Network, chain ChainID, id ID, expiry Time) Absence {
	return Absence{Chain: chain, ID: id, From: expiry.Add(-n.Params.Lifetime()), Until: expiry}
}

// Digest is what an executor signs.
func (a *Absence) Digest(n *Network) sig.Hash { return n.Digest("harborline/absence/1", a) }

// Question is a query of one chain.
type Question struct {
	Query string
	Args  []byte // JSON
}

// Digest commits a Reading to its question.
func (q *Question) Digest() sig.Hash { return sig.Digest("harborline/question/1", q) }

// Reading is a query's answer in the state after a slot.
type Reading struct {
	Chain       ChainID
	Slot        Slot
	Time        Time // that the query saw. The chain's state was the same then as after Slot
	Provisional bool
	Root        sig.Hash // the chain's state root for Slot
	Question    sig.Hash
	Reason      Reason // why the application refused the query, if it did
	Result      []byte // JSON
}

// Digest is what an executor signs.
func (r *Reading) Digest(n *Network) sig.Hash { return n.Digest("harborline/reading/2", r) }

// Subject implements Statement.
func (r *Reading) Subject() (ChainID, Slot) { return r.Chain, r.Slot }

// Subject implements Statement. An absence speaks of a time, and of no slot.
func (a *Absence) Subject() (ChainID, Slot) { return a.Chain, 0 }

type (
	// SignedAbsence proves that a submission expired.
	SignedAbsence = Signed[Absence, *Absence]
	// SignedReading vouches for a query's answer.
	SignedReading = Signed[Reading, *Reading]
)

// ProvenOutcome is an outcome with its way up to an attestation, which many outcomes share.
type ProvenOutcome struct {
	Outcome Outcome
	Index   uint32
	Proof   []sig.Hash
}

// Verify checks that the attestation covers the outcome.
func (p *ProvenOutcome) Verify(a *Attestation) error {
	if !merkle.Verify(a.Outcomes, p.Outcome.Digest(), int(p.Index), int(a.Count), p.Proof) {
		return errors.New("the outcome is not one that its attestation covers")
	}
	return nil
}

// Code implements codec.Value.
func (o *Outcome) Code(c *codec.Coder) {
	o.ID.Code(c)
	o.Place.Code(c)
	o.Reason.Code(c)
	codec.Uint(c, &o.Culprit)
	c.Bytes(&o.Result, MaxLargeResultBytes)
	codec.List(c, &o.Events, MaxEvents)
}

// Code implements codec.Value.
func (e *Event) Code(c *codec.Coder) {
	c.String(&e.Name, MaxNameBytes)
	c.Bytes(&e.Data, MaxEventBytes)
}

// Code implements codec.Value.
func (list *Outcomes) Code(c *codec.Coder) { codec.List(c, (*[]Outcome)(list), MaxList) }

// Code implements codec.Value.
func (a *Absence) Code(c *codec.Coder) {
	codec.Uint(c, &a.Chain)
	a.ID.Code(c)
	codec.Uint(c, &a.From)
	codec.Uint(c, &a.Until)
}

// Code implements codec.Value.
func (q *Question) Code(c *codec.Coder) {
	c.String(&q.Query, MaxNameBytes)
	c.Bytes(&q.Args, MaxQueryBytes)
}

// Code implements codec.Value.
func (r *Reading) Code(c *codec.Coder) {
	codec.Uint(c, &r.Chain)
	codec.Uint(c, &r.Slot)
	codec.Uint(c, &r.Time)
	c.Bool(&r.Provisional)
	r.Root.Code(c)
	r.Question.Code(c)
	r.Reason.Code(c)
	c.Bytes(&r.Result, MaxAnswerBytes)
}

// Code implements codec.Value.
func (p *ProvenOutcome) Code(c *codec.Coder) {
	p.Outcome.Code(c)
	codec.Uint(c, &p.Index)
	CodeProof(c, &p.Proof)
}
