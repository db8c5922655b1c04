package pool

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// The pool times how long its batches and reports wait, so that a voter can tell a leader that leaves them out (consensus/omissions.go).

// waiting is since when the pool has seen something fit for a block, and since when it has been the next of its lane or chain.
type waiting struct{ since, next time.Time }

// note returns how long it has waited.
func (w *waiting) note(now time.Time, isNext bool) time.Duration {
	if w.since.IsZero() {
		w.since = now
	}
	if isNext && w.next.IsZero() {
		w.next = now
	}
	return now.Sub(w.since)
}

func longerThan(since, now time.Time, limit time.Duration) bool {
	return !since.IsZero() && now.Sub(since) > limit
}

// Age notes the time, which should be done several times within the limit. It returns what has waited longer than that, has been
// checked, and could go into a block after tip.
func (p *Pool) Age(now time.Time, limit time.Duration, tip *ledger.State) (certs []*wire.Certificate, shares wire.ReportShares) {
	p.agedAt, p.stale = now, false
	for _, batches := range p.gateways {
		for _, b := range batches {
			h := &b.Header
			if !b.certified() || b.note(now, h.Sequence == p.final.NextSequence(h.Lane)) <= limit {
				continue
			}
			p.stale = true
			if next := tip.NextSequence(h.Lane); b.valid && h.Sequence >= next && h.Sequence < next+maxLaneBatches {
				certs = append(certs, b.Certificate)
			}
		}
	}
	var e evidence
	bytes := 0
	for _, chain := range p.reporting {
		for _, r := range p.chains[chain] {
			if r.report.Slot <= p.final.Slot && r.signers() >= r.committee.Quorum && r.note(now, r.report.Prev == p.final.LastReport(chain)) > limit {
				p.stale = true
			}
		}
		for r := range p.admissible(tip, chain) {
			quorum := r.quorumIn(tip.Registry())
			if bytes += ledger.ReportBytes(r.report); quorum != nil && longerThan(r.since, now, limit) && bytes <= ledger.MaxReportsBytes {
				shares.Reports = append(shares.Reports, *r.report)
				e.add(r.basis, quorum)
			}
		}
	}
	shares.Evidence = e.complete()
	return certs, shares
}

// signers counts the executors of which it has a share that may hold.
func (r *pendingReport) signers() int {
	var seats wire.MemberSet
	for _, s := range r.shares {
		if s.warrant.state != forged {
			seats.Add(s.index)
		}
	}
	return seats.Count()
}

// Stale reports whether anything was past the limit at the last call of Age. Its signatures are then worth checking.
func (p *Pool) Stale() bool { return p.stale }

// Omits reports whether a block leaves out a batch or a report that has waited longer than a limit, which must be no less than that of
// Age. Either it would have fitted too, or it has been the next of its kind all that time, so that honest leaders would have given it a turn.
func (p *Pool) Omits(parent *ledger.State, block *ledger.Entry, after *ledger.State, limit time.Duration) bool {
	if !p.stale {
		return false
	}
	header, roomy := &block.Block.Header, block.HasRoom()
	alone := func() *ledger.Draft { return ledger.NewDraft(parent, header.View, header.Time) }
	beside := func() *ledger.Draft { return ledger.NewDraft(after, header.View+1, header.Time) }
	for _, batches := range p.gateways {
		heads := slices.DeleteFunc(slices.Clone(batches), func(b *pendingBatch) bool {
			return !b.valid || b.Header.Sequence != after.NextSequence(b.Header.Lane)
		})
		for _, b := range heads {
			batch, ordered := wire.CertifiedBatch{Header: b.Header}, b.Header.Sequence-parent.NextSequence(b.Header.Lane)
			if (roomy && ordered < maxLaneBatches && longerThan(b.since, p.agedAt, limit) && beside().AddBatch(batch) == nil) ||
				(longerThan(b.next, p.agedAt, time.Duration(len(heads))*limit) && alone().AddBatch(batch) == nil) {
				return true
			}
		}
	}
	for _, chain := range p.reporting {
		for r := range p.admissible(after, chain) {
			if r.report.Slot <= parent.Slot && r.quorumIn(after.Registry()) != nil &&
				((roomy && longerThan(r.since, p.agedAt, limit)) || longerThan(r.next, p.agedAt, limit)) &&
				beside().AddReport(r.report) == nil && (r.report.Prev != parent.LastReport(chain) || alone().AddReport(r.report) == nil) {
				return true
			}
			break
		}
	}
	return false
}

// Lacks reports whether the pool has a use for a certificate that another sequencer has passed on.
func (p *Pool) Lacks(cert *wire.Certificate) bool {
	h := &cert.Header
	if h.StorageEpoch != p.n.StorageEpoch() || h.Check(p.n) != nil || p.obsolete(h) || h.LastSlot > p.final.Slot+2*p.n.Params.BatchLife {
		return false
	}
	known := p.batchAt(h)
	return (known == nil || !known.valid) && len(cert.Receipts) == p.n.Group(h.Coding.Group).Quorum
}

// AddProven takes such a certificate once its signatures hold. It needs no room, since its gateway may have filled that to frame the leader.
func (p *Pool) AddProven(cert *wire.Certificate) {
	if p.Lacks(cert) {
		p.place(&pendingBatch{Certificate: &wire.Certificate{Header: cert.Header, Receipts: cert.Receipts, Legs: cert.Legs}, valid: true})
	}
}
