package ledger

import "harborline.example/harborline/internal/protocol/wire"

const (
	// castBytes bounds what one withdrawal adds to a slice: a no for each other leg, and the report that it stands in.
	castBytes = (wire.MaxLegs - 1) * 192
	// fullCastReports bounds how many of a block's cast reports have wire.MaxVerdicts.
	fullCastReports = MaxReportsBytes / castBytes * (wire.MaxLegs - 1) / wire.MaxVerdicts
)

// withdrawalsCost is the credit that a report's withdrawals take. Each costs no more than its entry has earned as verdicts.
func withdrawalsCost(r *wire.Report) (cost uint64) {
	for _, w := range r.Withdrawals {
		cost += uint64(max(len(w.Header)/leastLegBytes, 1))
	}
	return cost
}

func withdrawalsBytes(r *wire.Report) (size int) {
	for _, w := range r.Withdrawals {
		size += len(w.Header) + castBytes
	}
	return size
}

// maxReports is how many reports the block may have if it takes this one. Withdrawals need room for the cast ones in a slice.
func (d *Draft) maxReports(r *wire.Report) int {
	if d.withdraws || len(r.Withdrawals) > 0 {
		return wire.MaxBlockReports - d.n.ChainCount() - fullCastReports
	}
	return wire.MaxBlockReports
}

// cast returns the reports that the block's slices show after its own.
func (d *Draft) cast() []wire.Report {
	if !d.withdraws {
		return nil
	}
	lastReport := func(id wire.ChainID) (of, in wire.Slot) { return d.next.LastReport(id), d.next.topics.at(id).heard }
	return wire.Casting{Params: d.n.Params, Slot: d.next.Slot, Chains: d.n.ChainCount(), LastReport: lastReport}.For(d.body.Reports)
}
