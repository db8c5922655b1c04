package proof

import (
	"errors"
	"slices"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
)

// Attestation is a wire.Attestation once it has been checked.
type Attestation struct {
	wire.Attestation
	fault error
}

// Attestations decodes and checks signed attestations. One that does not hold fails the claims that rest on it.
func (j *Judge) Attestations(encoded [][]byte) []Attestation {
	all, signed := make([]Attestation, len(encoded)), make([]Signed, len(encoded))
	for i, data := range encoded {
		s := new(wire.SignedAttestation)
		all[i].fault = codec.Decode(data, s)
		all[i].Attestation, signed[i] = s.Statement, s
	}
	for i, fault := range j.Check(signed...) {
		all[i].fault = errors.Join(all[i].fault, fault)
	}
	return all
}

// Claim is a gateway's account of how a submission ended.
type Claim struct {
	Outcomes     [][]byte // each a wire.ProvenOutcome
	Positions    []uint32 // for each outcome, in Attestations
	Attestations []Attestation
}

// Leg is one chain's outcome, as its executors have signed it.
type Leg struct {
	wire.ProvenOutcome
	Attestation *wire.Attestation
}

// Verify holds the claim to an id on its chains: a commit needs them all, in order and in one slot; an abort any.
func (c Claim) Verify(id wire.ID, chains []wire.ChainID) ([]Leg, error) {
	count := len(c.Outcomes)
	if count == 0 || count > len(chains) || count != len(c.Positions) {
		return nil, errors.New("it has the wrong number of outcomes")
	}
	legs := make([]Leg, count)
	for i := range legs {
		l, first := &legs[i], &legs[0]
		if err := c.open(i, l); err != nil {
			return nil, err
		}
		switch committed := l.Outcome.Reason.Cause == wire.Committed; {
		case l.Outcome.ID != id || !slices.Contains(chains, l.Attestation.Chain):
			return nil, errors.New("the outcome is of another submission or chain")
		case committed != (first.Outcome.Reason.Cause == wire.Committed):
			return nil, errors.New("it has both a commit and an abort")
		case committed && (count != len(chains) || l.Attestation.Chain != chains[i]):
			return nil, errors.New("a commit lacks the outcome of one of its chains")
		case committed && (l.Attestation.Slot != first.Attestation.Slot || l.Outcome.Place != first.Outcome.Place):
			return nil, errors.New("the chains committed in different slots or places")
		}
	}
	return legs, nil
}

func (c Claim) open(i int, into *Leg) error {
	at := c.Positions[i]
	if uint64(at) >= uint64(len(c.Attestations)) {
		return errors.New("an outcome has no attestation")
	}
	a := &c.Attestations[at]
	if err := errors.Join(a.fault, codec.Decode(c.Outcomes[i], &into.ProvenOutcome)); err != nil {
		return err
	}
	into.Attestation = &a.Attestation
	return into.Verify(into.Attestation)
}

// Absence checks that one of a submission's chains never saw it in all its period of validity.
func (j *Judge) Absence(id wire.ID, header *wire.Header, encoded []byte) error {
	var signed wire.SignedAbsence
	if err := codec.Decode(encoded, &signed); err != nil {
		return err
	}
	chain := signed.Statement.Chain
	if header.LegOn(chain) < 0 || signed.Statement != wire.AbsenceOf(j.Network, chain, id, header.Expiry) {
		return errors.New("the absence is of another submission, chain or period")
	}
	return j.Check(&signed)[0]
}
