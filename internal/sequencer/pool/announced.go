package pool

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// A gateway announces a batch as it stores it. A leader may propose the batch on that hint, and votes then wait for its
// certificate.
//
// Far apart, the way from storage back to the gateway is a hop that sequencers can save: the pool makes the certificate from
// relayed receipts. Only speed depends on that, since the gateway still sends its own. So a receipt that is early, or lacks
// its MAC, is passed over.

// maxAnnounced is how many unordered batches a gateway may have for a further announcement to count: two seconds' worth.
// Others wait for its certificate.
const maxAnnounced = 128

// announcement is what the pool has of a batch apart from its gateway's certificate.
type announcement struct {
	at                time.Time
	digest            sig.Hash       // of its receipts
	storing           wire.MemberSet // the storage nodes whose MACs hold, each of which has one try
	unchecked, signed wire.Tally
	queued            bool
}

// onHint reports whether a batch would be proposed without its certificate. Far apart, that takes a first receipt too. It costs only a
// sync, and a gateway that cannot reach storage would hold up the others for half a second.
func (p *Pool) onHint(b *pendingBatch) bool {
	return !b.valid && b.announcement != nil && p.hints != nil && (b.storing.Count() > 0 || !p.hints.Wide()) &&
		p.hints.TakesHint(wire.Hinter{Gateway: b.Header.Lane.Gateway}, b.at)
}

// Announce takes a batch that its gateway has begun to store.
func (p *Pool) Announce(from wire.NodeID, m *wire.Announcement, now time.Time) error {
	h := &m.BatchHeader
	if wanted, err := p.wants(from, h); !wanted || p.batchAt(h) != nil {
		return err
	}
	b := &pendingBatch{Certificate: &wire.Certificate{Header: *h, Legs: m.Legs}, announcement: &announcement{at: now}}
	if len(p.gateways[from.Index]) >= maxAnnounced || !p.insert(b) {
		return ErrNoRoom
	}
	return nil
}

// inBatch returns in order those of some chains that have a section in a batch.
func inBatch(h *wire.BatchHeader, chains []wire.ChainID) (in []wire.ChainID) {
	for _, section := range h.Sections {
		if _, listed := slices.BinarySearch(chains, section.Chain); listed {
			in = append(in, section.Chain)
		}
	}
	return in
}

// proves reports whether this node knows that a quorum of storage has a batch.
func (p *Pool) proves(h *wire.BatchHeader) bool {
	b := p.batchAt(h)
	if b == nil {
		return false
	}
	stored := b.announcement != nil && b.storing.Count() >= p.n.Group(b.Header.Coding.Group).Quorum
	if !b.valid && !b.vouched && !stored {
		return false
	}
	return b.root == h.Root()
}

// AddReceipt takes a receipt that came by any way, and reports whether it is its signer's first for an announced batch.
func (p *Pool) AddReceipt(r *wire.SeatReceipt) bool {
	b := p.byRoot[r.Root]
	group, index := p.n.Position(r.Seat)
	if b == nil || group != b.Header.Coding.Group {
		return false
	}
	if b.digest == (sig.Hash{}) {
		b.digest = wire.ReceiptDigest(p.n, b.root)
	}
	members := p.n.Group(group).Members
	if int(index) >= len(members) || !p.pairs.Verify(members[index].Key, &b.digest, r.MACs.For(int(p.self))) ||
		!b.storing.Add(index) {
		return false
	}
	b.unchecked.Add(wire.Endorsement{Index: index, Signature: r.Signature})
	p.queueAnnounced(b)
	return true
}

// missing is how many more of its receipts must be valid for a batch to get a certificate, or zero if it needs none.
func (p *Pool) missing(b *pendingBatch) int {
	if b.dropped || b.certified() {
		return 0
	}
	return p.n.Group(b.Header.Coding.Group).Quorum - len(b.signed)
}

func (p *Pool) queueAnnounced(b *pendingBatch) {
	if missing := p.missing(b); !b.queued && missing > 0 && missing <= len(b.unchecked) {
		b.queued, p.uncheckedAnnounced = true, append(p.uncheckedAnnounced, b)
	}
}

func (p *Pool) checkAnnounced(c *Check, b *pendingBatch) {
	count, first := min(p.missing(b), len(b.unchecked)), c.batch.Len()
	picked, group := slices.Clone(b.unchecked[:count]), p.n.Group(b.Header.Coding.Group)
	b.unchecked = b.unchecked[count:]
	for _, e := range picked {
		c.batch.AddKnown(group.Key(e.Index), b.digest, e.Signature)
	}
	c.settle = append(c.settle, func() {
		for i, e := range picked {
			if c.valid[first+i] {
				b.signed.Add(e)
			}
		}
		if quorum := b.signed.Quorum(group); quorum != nil && !b.dropped {
			p.insert(&pendingBatch{Certificate: &wire.Certificate{Header: b.Header, Receipts: quorum, Legs: b.Legs}, valid: true})
		}
		b.queued = false
		p.queueAnnounced(b)
	})
}

// vouchedBy reports whether a quorum of these signers have themselves told this node that they store a batch. The
// leader's certificate may have others than this node's.
func (p *Pool) vouchedBy(root sig.Hash, signers []uint8, group *wire.Committee) bool {
	b := p.byRoot[root]
	if b == nil || len(signers) != group.Quorum {
		return false
	}
	for i, signer := range signers {
		if !b.storing.Has(signer) || (i > 0 && signer <= signers[i-1]) {
			return false
		}
	}
	return true
}
