package pool

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// A leader may propose a batch that is only announced (announced.go), and a report that only one executor has signed. Far apart, that
// is the replica in the leader's region. The others run the block as it reaches them, and their shares go to all sequencers. No vote
// leaves before this node holds each proof itself.

// Hints says which hints this node's blocks may rest on.
type Hints interface {
	// TakesHint is asked about a hint that came at a moment.
	TakesHint(from wire.Hinter, came time.Time) bool
	// Wide reports whether the sequencers are far apart.
	Wide() bool
	// Now is the present moment.
	Now() time.Time
}

// ProposeOnHint lets this node's blocks have what is not proven yet.
func (p *Pool) ProposeOnHint(hints Hints) { p.hints = hints }

// hopesFor reports whether a report's first signature is worth checking.
func (p *Pool) hopesFor(r *pendingReport) bool {
	return p.hints != nil && p.hints.TakesHint(wire.Hinter{Chain: r.report.Chain}, r.came)
}

// proposable returns the shares with which a block after parent could have a report, or nil.
//
// A lone share is passed over if another executor contradicts it, or if its chain is late, since it then has no second replica at work.
func (p *Pool) proposable(r *pendingReport, parent *ledger.State) []*share {
	n, chain := parent.Registry(), r.report.Chain
	if !parent.Gives(r.report, r.basis) {
		return nil
	} else if quorum := r.quorumIn(n); quorum != nil {
		return quorum
	}
	if len(r.valid) == 0 || !n.Rules().Since6() || !r.guessedRight(n) || !p.hopesFor(r) || parent.Late(chain) {
		return nil
	}
	first, end := p.reportsAt(chain, r.report.Slot)
	if slices.ContainsFunc(p.chains[chain][first:end], func(rival *pendingReport) bool {
		return rival != r && len(rival.valid) > 0 && parent.Gives(rival.report, rival.basis)
	}) {
		return nil
	}
	return r.valid
}

// Unproven returns those whose hints a proposal rests on, and whose proofs this node lacks. The proposal must have passed Unchecked.
func (p *Pool) Unproven(proposal *wire.Proposal, after *ledger.State) (lacking []wire.Hinter) {
	add := func(from wire.Hinter) {
		if !slices.Contains(lacking, from) {
			lacking = append(lacking, from)
		}
	}
	body := &proposal.Block.Body
	for i := range body.Batches {
		if batch := &body.Batches[i]; len(batch.Signers) == 0 && !p.proves(&batch.Header) {
			add(wire.Hinter{Gateway: batch.Header.Lane.Gateway})
		}
	}
	signers := make([]wire.MemberSet, len(body.Reports))
	for i := range proposal.Evidence.Warrants {
		for _, cover := range proposal.Evidence.Warrants[i].Covers {
			if cover.Number != 0 {
				signers[cover.Number-1].Add(cover.Index)
			}
		}
	}
	for i := range body.Reports {
		if r := &body.Reports[i]; signers[i].Count() < after.Registry().ExecutorsAt(r.Chain, r.Slot).Quorum && !p.provesReport(r, after) {
			add(wire.Hinter{Chain: r.Chain})
		}
	}
	return lacking
}

// provesReport takes a quorum on any basis that the block gives, since resent shares are on the final one.
func (p *Pool) provesReport(r *wire.Report, after *ledger.State) bool {
	if !p.n.HasChain(r.Chain) {
		return false
	}
	first, end := p.reportsAt(r.Chain, r.Slot)
	return slices.ContainsFunc(p.chains[r.Chain][first:end], func(version *pendingReport) bool {
		return version.quorumIn(after.Registry()) != nil && after.Gives(r, version.basis) && r.DigestOn(p.n, version.basis) == version.digest
	})
}
