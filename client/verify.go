package client

import (
	"errors"
	"slices"
	"sync"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// quorums checks the signatures of many statements in one batch.
type quorums struct {
	batch  sig.Batch
	owners []int // for each signature, the caller's number for its statement
}

type signedStatement interface {
	Queue(*wire.Network, *sig.Batch) error
}

func (q *quorums) add(n *Network, s signedStatement, owner int) error {
	err := s.Queue(n, &q.batch)
	for len(q.owners) < q.batch.Len() {
		q.owners = append(q.owners, owner)
	}
	return err
}

// failed lists the owners of the signatures that do not hold.
func (q *quorums) failed() (owners []int) {
	if len(q.owners) == 0 {
		return nil
	}
	for i, valid := range q.batch.Verify() {
		if !valid {
			owners = append(owners, q.owners[i])
		}
	}
	return owners
}

// attestedGeneration is how many attestations are remembered at least: a second of 40 busy chains.
const attestedGeneration = 4096

// attested remembers recent attestations whose signatures held, since each covers many outcomes.
type attested struct {
	mu         sync.Mutex
	young, old map[wire.Attestation]bool
}

func (a *attested) has(statement wire.Attestation) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.young[statement] || a.old[statement]
}

func (a *attested) add(statement wire.Attestation) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.young == nil || len(a.young) >= attestedGeneration {
		a.young, a.old = map[wire.Attestation]bool{}, a.young
	}
	a.young[statement] = true
}

// verify decodes signed attestations. The result has nil for each that no quorum signed.
func (a *attested) verify(n *Network, encoded [][]byte) []*wire.Attestation {
	statements := make([]*wire.Attestation, len(encoded))
	var batch quorums
	for i, data := range encoded {
		signed := new(wire.SignedAttestation)
		if codec.Decode(data, signed) == nil && (a.has(signed.Statement) || batch.add(n, signed, i) == nil) {
			statements[i] = &signed.Statement
		}
	}
	for _, i := range batch.failed() {
		statements[i] = nil
	}
	for _, i := range slices.Compact(batch.owners) {
		if statements[i] != nil {
			a.add(*statements[i])
		}
	}
	return statements
}

// outcomeClaim is a gateway's account of how a submission ended.
type outcomeClaim struct {
	outcomes     [][]byte // each a wire.ProvenOutcome
	positions    []uint32 // for each outcome, in attestations
	attestations []*wire.Attestation
}

// verify holds the claim to an id on its chains: a commit needs them all, in order and in one slot; an abort any.
func (claim outcomeClaim) verify(n *Network, id ID, chains []ChainID) (*Outcome, error) {
	count := len(claim.outcomes)
	if count == 0 || count > len(chains) || count != len(claim.positions) {
		return nil, errors.New("it has the wrong number of outcomes")
	}
	result := &Outcome{ID: id, Legs: make([]LegOutcome, count)}
	for i := range count {
		proven, attestation, err := claim.open(i)
		if err != nil {
			return nil, err
		}
		o := &proven.Outcome
		if i == 0 {
			result.Place, result.Slot, result.Reason = o.Place, attestation.Slot, o.Reason
			if n.HasChain(o.Culprit) {
				result.Culprit = n.Chain(o.Culprit).Name
			}
		}
		switch committed := o.Reason.Cause == Committed; {
		case o.ID != id || !slices.Contains(chains, attestation.Chain):
			return nil, errors.New("the outcome is of another submission or chain")
		case committed != result.Committed():
			return nil, errors.New("it has both a commit and an abort")
		case committed && (count != len(chains) || attestation.Chain != chains[i]):
			return nil, errors.New("a commit lacks the outcome of one of its chains")
		case committed && (attestation.Slot != result.Slot || o.Place != result.Place):
			return nil, errors.New("the chains committed in different slots or places")
		}
		result.Legs[i] = LegOutcome{
			Chain: n.Chain(attestation.Chain).Name, Slot: attestation.Slot, Root: attestation.Root,
			Index: attestation.First + proven.Index, Reason: o.Reason, Result: o.Result, Events: o.Events,
		}
	}
	return result, nil
}

// open returns an outcome that a quorum of some chain's executors has signed.
func (claim outcomeClaim) open(i int) (*wire.ProvenOutcome, *wire.Attestation, error) {
	at := claim.positions[i]
	if uint64(at) >= uint64(len(claim.attestations)) || claim.attestations[at] == nil {
		return nil, nil, wire.ErrNoQuorum
	}
	proven := new(wire.ProvenOutcome)
	if err := codec.Decode(claim.outcomes[i], proven); err != nil {
		return nil, nil, err
	}
	return proven, claim.attestations[at], proven.Verify(claim.attestations[at])
}

// verifyAbsence checks that one of s's chains never saw it in all its period of validity, so that it cannot commit.
func verifyAbsence(s *Submission, encoded []byte) error {
	var signed wire.SignedAbsence
	if err := codec.Decode(encoded, &signed); err != nil {
		return err
	}
	header, chain := &s.body.Header, signed.Statement.Chain
	if header.LegOn(chain) < 0 || signed.Statement != wire.AbsenceOf(s.network, chain, s.id, header.Expiry) {
		return errors.New("the absence is of another submission, chain or period")
	}
	return signed.Verify(s.network)
}

// verify holds readings to what was asked. If the read is to be verified, their signatures are added to batch.
func (r *read) verify(n *Network, encoded [][]byte, batch *quorums, owner int) (*Snapshot, error) {
	if len(encoded) != len(r.questions) {
		return nil, errors.New("it has the wrong number of readings")
	}
	snapshot := &Snapshot{Provisional: r.options.Provisional, Readings: make([]Reading, len(encoded))}
	for i, data := range encoded {
		signed := new(wire.SignedReading)
		if err := codec.Decode(data, signed); err != nil {
			return nil, err
		}
		got := &signed.Statement
		if i == 0 || (snapshot.Provisional && got.Slot < snapshot.Slot) {
			snapshot.Slot = got.Slot
		}
		switch {
		case r.questions[i] != question{got.Chain, got.Question}:
			return nil, errors.New("a reading answers another question")
		case snapshot.Provisional:
		case got.Provisional || got.Slot != snapshot.Slot:
			return nil, errors.New("the readings are not all final and of one slot")
		case got.Slot < r.floor || (r.options.Exactly != 0 && got.Slot != r.options.Exactly):
			return nil, errors.New("the readings are stale, or of another slot than was asked for")
		case r.options.Verify:
			if err := batch.add(n, signed, owner); err != nil {
				return nil, err
			}
		}
		snapshot.Readings[i] = Reading{
			Chain: n.Chain(got.Chain).Name, Slot: got.Slot, Root: got.Root, Reason: got.Reason, Result: got.Result,
		}
	}
	return snapshot, nil
}
