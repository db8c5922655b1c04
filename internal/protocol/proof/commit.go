package proof

import (
	"errors"

	"harborline.example/harborline/internal/protocol/wire"
)

// ErrNotAllYes says that a proof of a commit does not hold.
var ErrNotAllYes = errors.New("the log lacks a yes from one of the bundle's chains")

// NewCommitInquest is NewInquest for the claim that a bundle committed at the proof's copy. It ends with CommitSlot.
//
// An honest chain says yes only for the place that it gave the id, and commits in the slot that brings the last yes for
// that place. So neither its section nor the slices before the place are needed.
func NewCommitInquest(n *wire.Network, s Subject, p wire.LogProof) (*Inquest, error) {
	if p.Copy.Slot == 0 {
		return nil, errors.New("the proof of a commit names no place")
	}
	q, err := NewInquest(n, s, p)
	if err == nil {
		q.floor = p.Copy.Slot
	}
	return q, err
}

// CommitSlot returns the slot in which the log has all the chains say yes to the proof's copy.
func (q *Inquest) CommitSlot() (wire.Slot, error) {
	if q.next != 0 {
		return 0, ErrEarly
	}
	q.keepFirstVotes()
	yeses := 0
	for _, v := range q.votes {
		if v.Place == q.proof.Copy && v.Reason.Cause == wire.Committed {
			if yeses++; yeses == len(q.subject.Chains) {
				return v.slot, nil
			}
		}
	}
	return 0, ErrNotAllYes
}

// takeCommit holds the signed outcomes to the header's order, and has the log speak for the other chains.
func (j *Judge) takeCommit(s Subject, proofs []wire.LogProof, e *Ending) error {
	legs := e.Legs
	for _, chain := range s.Chains {
		switch {
		case len(legs) > 0 && legs[0].Attestation.Chain == chain:
			legs = legs[1:]
		case len(proofs) == 0 || proofs[0].Chain != chain:
			return errors.New("a commit lacks the outcome of one of its chains")
		case proofs[0].Copy != e.Legs[0].Outcome.Place:
			return errApart
		case proofs[0].Until > j.Slot:
			return ErrNotFinal
		default:
			q, err := NewCommitInquest(j.Network, s, proofs[0])
			if err != nil {
				return err
			}
			e.inquests, proofs = append(e.inquests, q), proofs[1:]
		}
	}
	return nil
}

// settleCommit checks that the log has each chain that it speaks for commit in the slot that the others signed.
func (e *Ending) settleCommit(log Log) error {
	for _, q := range e.inquests {
		if err := q.readAll(log); err != nil {
			return err
		}
		switch slot, err := q.CommitSlot(); {
		case err != nil:
			return err
		case slot != e.Legs[0].Attestation.Slot:
			return errApart
		}
	}
	return nil
}
