package ledger

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// QuotaBurst is the debt, with all that it has accepted and not seen ordered, from which a gateway accepts no more.
const QuotaBurst = time.Second

// credit is the debt from which the sequencers let nothing pass. A batch that waits holds up every chain in its lane,
// so that must not happen to correct gateways. They cannot see what the others have accepted, but each has at most a
// burst and one submission on its way, on top of a burst that was ordered.
func credit(gateways int, bytesPerSecond uint64) time.Duration {
	const entryBytes = 2 * wire.MaxSubmissionBytes // with room for its framing
	return QuotaBurst + time.Duration(gateways)*(QuotaBurst+Bucket(0).Charge(0, entryBytes, bytesPerSecond).Debt(0))
}

// Bucket is a token bucket on slot time, held as the moment, in nanoseconds, at which it is full again. The zero
// value is full. A batch passes while any tokens are left and may overdraw them, so no size is shut out.
type Bucket uint64

// Debt is how long the bucket needs to fill up.
func (b Bucket) Debt(now wire.Time) time.Duration {
	return max(time.Duration(b)-time.Duration(now)*time.Microsecond, 0)
}

// Charge returns the bucket after bytes have passed. A rate of zero sets no limit.
func (b Bucket) Charge(now wire.Time, bytes, bytesPerSecond uint64) Bucket {
	if bytesPerSecond == 0 {
		return b
	}
	return max(b, Bucket(now)*Bucket(time.Microsecond)) + Bucket(bytes*uint64(time.Second)/bytesPerSecond)
}

// Quotas holds the bucket of every chain and gateway. A node that charges the overview's batches at their slots'
// times has the sequencers' buckets, apart from what was owed when it began.
type Quotas struct{ chains, gateways []Bucket }

// NewQuotas returns full buckets.
func NewQuotas(n *wire.Network) Quotas {
	return Quotas{make([]Bucket, n.ChainCount()), make([]Bucket, n.Gateways().Size())}
}

// Amend follows a change of the registry. It adds full buckets for new chains and gateways, and fills those whose
// quota has changed: a debt is a time, and what took minutes to pay at the old rate would shut everyone out at the new.
func (q *Quotas) Amend(old, n *wire.Network) {
	for i := range min(len(q.chains), old.ChainCount()) {
		if id := wire.ChainID(i + 1); old.Chain(id).Quota != n.Chain(id).Quota {
			q.chains[i] = 0
		}
	}
	for i := range min(len(q.gateways), old.Gateways().Size()) {
		if old.Gateway(uint8(i)).Quota != n.Gateway(uint8(i)).Quota {
			q.gateways[i] = 0
		}
	}
	q.chains = append(q.chains, make([]Bucket, n.ChainCount()-len(q.chains))...)
	q.gateways = append(q.gateways, make([]Bucket, n.Gateways().Size()-len(q.gateways))...)
}

// Chain returns a chain's bucket, which pays for its sections.
func (q Quotas) Chain(id wire.ChainID) Bucket { return q.chains[id-1] }

// Gateway returns a gateway's bucket, which pays for its batches.
func (q Quotas) Gateway(index uint8) Bucket { return q.gateways[index] }

// Allow reports whether a slot at this time may order the batch.
func (q Quotas) Allow(n *wire.Network, now wire.Time, h *wire.BatchHeader) bool {
	spent := func(b Bucket, gateways int, quota uint64) bool {
		return b.Debt(now) >= credit(gateways, quota)
	}
	return !spent(q.Gateway(h.Lane.Gateway), 1, n.Gateway(h.Lane.Gateway).Quota) &&
		!slices.ContainsFunc(h.Sections, func(s wire.SectionRef) bool {
			return spent(q.Chain(s.Chain), len(q.gateways), n.Chain(s.Chain).Quota)
		})
}

// acceptedSince is the first slot whose quotas count for a batch that this one orders. Gateways go by a lowered quota
// as soon as they see it, but what they accepted before would hold up their lanes for as long as the new rate takes.
// Before version 3 of the rules only the slot's own quotas count.
func acceptedSince(n *wire.Network, slot wire.Slot) wire.Slot {
	if !n.Rules().Since3() {
		return slot
	}
	return slot - min(slot, n.Params.BatchLife)
}

// Charge pays for an ordered batch, at the highest rates that have been in force from a slot on.
func (q Quotas) Charge(n *wire.Network, now wire.Time, h *wire.BatchHeader, since wire.Slot) {
	q.chargeGateway(n, now, h.Lane.Gateway, h.Length(), since)
	for _, s := range h.Sections {
		q.chargeChain(n, now, s.Chain, uint64(s.Length), since)
	}
}

// ChargeSlot pays for all that an overview orders, at the highest rates that have been in force from a slot on.
func (q Quotas) ChargeSlot(n *wire.Network, overview *wire.ProvenSlice, since wire.Slot) {
	now, totals := overview.Header.Time, wire.TotalsOf(overview)
	for i, bytes := range totals.Batches {
		q.chargeGateway(n, now, overview.Slice.Batches[i].Header.Lane.Gateway, bytes, since)
	}
	for _, t := range totals.Chains {
		q.chargeChain(n, now, t.Chain, t.Bytes, since)
	}
}

func (q Quotas) chargeGateway(n *wire.Network, now wire.Time, index uint8, bytes uint64, since wire.Slot) {
	q.gateways[index] = q.Gateway(index).Charge(now, bytes, n.HighestGatewayQuota(index, since))
}

func (q Quotas) chargeChain(n *wire.Network, now wire.Time, id wire.ChainID, bytes uint64, since wire.Slot) {
	q.chains[id-1] = q.Chain(id).Charge(now, bytes, n.HighestChainQuota(id, since))
}

// Clone returns buckets that can be charged apart from these.
func (q Quotas) Clone() Quotas { return Quotas{slices.Clone(q.chains), slices.Clone(q.gateways)} }

// Code implements codec.Value.
func (q *Quotas) Code(c *codec.Coder) {
	codec.Uints(c, &q.chains, wire.MaxChains)
	codec.Uints(c, &q.gateways, wire.MaxMembers)
}
