package client

import (
	"time"

	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/wire"
)

// judge returns the judge of the answers that came with a gateway's final header.
func (c *Client) judge(finalHeader []byte) (*proof.Judge, error) {
	return c.verifier.Judge(finalHeader, time.Now())
}

// verifyClaim returns the outcome of an id on its chains, if the claim proves it.
func verifyClaim(n *Network, claim proof.Claim, id ID, chains []ChainID) (*Outcome, error) {
	legs, err := claim.Verify(id, chains)
	if err != nil {
		return nil, err
	}
	first := &legs[0].Outcome
	outcome := &Outcome{
		ID: id, Place: first.Place, Slot: legs[0].Attestation.Slot, Reason: first.Reason,
		Legs: make([]LegOutcome, len(legs)),
	}
	if n.HasChain(first.Culprit) {
		outcome.Culprit = n.Chain(first.Culprit).Name
	}
	for i := range legs {
		o, a := &legs[i].Outcome, legs[i].Attestation
		outcome.Legs[i] = LegOutcome{
			Chain: n.Chain(a.Chain).Name, Slot: a.Slot, Root: a.Root, Index: a.First + legs[i].Index,
			Reason: o.Reason, Result: o.Result, Events: o.Events,
		}
	}
	return outcome, nil
}

// snapshotOf shows readings that have been verified.
func snapshotOf(n *Network, readings []wire.SignedReading, provisional bool) *Snapshot {
	snapshot := &Snapshot{
		Slot: readings[0].Statement.Slot, Provisional: provisional, Readings: make([]Reading, len(readings)),
	}
	for i := range readings {
		r := &readings[i].Statement
		snapshot.Slot = min(snapshot.Slot, r.Slot)
		snapshot.Readings[i] = Reading{
			Chain: n.Chain(r.Chain).Name, Slot: r.Slot, Time: r.Time.Std(), Root: r.Root, Reason: r.Reason,
			Result: r.Result,
		}
	}
	return snapshot
}
