package pool

import (
	"errors"
	"slices"

	"harborline.example/harborline/internal/wire"
)

// A leader may propose an announced batch whose receipts are still on their way. A block names each batch's signers,
// so the leader names those that were first the last time, and voters wait for just these.

// leastStreak batches of a gateway must have been signed as expected before one is proposed early. Each miss doubles
// that, so a gateway that fails can spoil few views.
const leastStreak = 32

// ErrAwaited says that a proposal's receipts have not all come yet.
var ErrAwaited = errors.New("receipts are still on their way")

type record struct {
	signers        []uint8
	streak, misses int
}

func (r *record) trusted() bool { return r.streak >= leastStreak<<min(r.misses, 16) }

// judge takes an announced batch that has been ordered.
func (p *Pool) judge(a *announced) {
	r := &p.records[a.header.Lane.Gateway]
	if r.streak++; slices.ContainsFunc(r.signers, func(i uint8) bool { return !a.vouched.Has(i) }) {
		r.streak, r.signers = 0, nil
	}
	if quorum := a.valid.Quorum(p.n.Group(a.header.Coding.Group)); quorum != nil {
		r.signers = signersOf(quorum)
	}
}

// Missed says that a proposal's receipts did not come in time.
func (p *Pool) Missed(proposal *wire.Proposal) {
	for i, b := range proposal.Block.Body.Batches {
		r := &p.records[b.Header.Lane.Gateway]
		if len(proposal.Receipts[i]) == 0 && r.trusted() &&
			!p.vouchedBy(b.Header.Root(), b.Signers, p.n.Group(b.Header.Coding.Group)) {
			r.streak, r.misses = 0, r.misses+1
		}
	}
}

// withEarly adds to a gateway's certified batches those whose receipts should reach the voters with a block of this time.
func (p *Pool) withEarly(gateway int, at wire.Time) []*pendingBatch {
	batches, r := p.gateways[gateway], &p.records[gateway]
	if !r.trusted() || r.signers == nil || p.n.Sequencers().Faults() == 0 { // the leader's own vote does not wait
		return batches
	}
	batches = slices.Clone(batches)
	for _, a := range p.announced[gateway] {
		_, found := p.findBatch(a.header.Lane, a.header.Sequence)
		if !found && a.due <= at && at < a.due.Add(4*p.n.Params.SlotInterval()) {
			batches = append(batches,
				&pendingBatch{Certificate: &wire.Certificate{Header: a.header}, signers: r.signers, valid: true})
		}
	}
	return batches
}
