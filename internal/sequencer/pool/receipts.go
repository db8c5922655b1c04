package pool

import (
	"slices"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// Far apart, the way from storage back to the gateway is a hop that sequencers can save: the gateway announces a batch
// as it stores it, and the pool makes the certificate from relayed receipts. Only speed depends on that, since the
// gateway still sends its own. So a receipt that is early, or lacks its MAC, is passed over.

// maxAnnounced is how many unordered batches a gateway may have announced: two seconds' worth. Further ones wait for
// its certificate.
const maxAnnounced = 128

// announced is a batch whose receipts are being gathered.
type announced struct {
	header           wire.BatchHeader
	root, digest     sig.Hash
	vouched          wire.MemberSet // the storage nodes whose MACs hold, each of which has one try
	unchecked, valid wire.Tally
	queued           bool
}

// Announce takes the header of a batch that its gateway has begun to store.
func (p *Pool) Announce(from wire.NodeID, h *wire.BatchHeader) error {
	if wanted, err := p.wants(from, h); !wanted {
		return err
	}
	if len(p.announced[from.Index]) == maxAnnounced {
		return ErrNoRoom
	}
	if root := h.Root(); p.byRoot[root] == nil {
		a := &announced{header: *h, root: root, digest: wire.ReceiptDigest(p.n, root)}
		p.byRoot[root], p.announced[from.Index] = a, append(p.announced[from.Index], a)
	}
	return nil
}

// AddReceipt takes a receipt that came by any way, and reports whether it is its signer's first for an announced batch.
func (p *Pool) AddReceipt(r *wire.SeatReceipt) bool {
	a := p.byRoot[r.Root]
	group, index := p.n.Position(r.Seat)
	if a == nil || group != a.header.Coding.Group {
		return false
	}
	members := p.n.Group(group).Members
	if int(index) >= len(members) || !p.pairs.Verify(members[index].Key, &a.digest, r.MACs.For(int(p.self))) ||
		!a.vouched.Add(index) {
		return false
	}
	a.unchecked.Add(wire.Endorsement{Index: index, Signature: r.Signature})
	p.queueAnnounced(a)
	return true
}

// missing is how many more of its receipts must be valid for a batch to enter the pool, or zero if it need not.
func (p *Pool) missing(a *announced) int {
	if _, found := p.findBatch(a.header.Lane, a.header.Sequence); found || p.obsolete(&a.header) {
		return 0
	}
	return p.n.Group(a.header.Coding.Group).Quorum - len(a.valid)
}

func (p *Pool) queueAnnounced(a *announced) {
	if missing := p.missing(a); !a.queued && missing > 0 && missing <= len(a.unchecked) {
		a.queued, p.uncheckedAnnounced = true, append(p.uncheckedAnnounced, a)
	}
}

func (p *Pool) checkAnnounced(c *Check, a *announced) {
	count, first := min(p.missing(a), len(a.unchecked)), c.batch.Len()
	picked, group := slices.Clone(a.unchecked[:count]), p.n.Group(a.header.Coding.Group)
	a.unchecked = a.unchecked[count:]
	for _, e := range picked {
		c.batch.AddKnown(group.Key(e.Index), a.digest, e.Signature)
	}
	c.settle = append(c.settle, func() {
		for i, e := range picked {
			if c.valid[first+i] {
				a.valid.Add(e)
			}
		}
		if quorum := a.valid.Quorum(group); quorum != nil {
			from := p.gatewayOf(&a.header)
			if wanted, _ := p.wants(from, &a.header); wanted {
				p.insert(&pendingBatch{Certificate: &wire.Certificate{Header: a.header, Receipts: quorum}, valid: true})
			}
		}
		a.queued = false
		p.queueAnnounced(a)
	})
}

// vouchedBy reports whether a quorum of these signers have themselves told this node that they store a batch. The
// leader's certificate may have others than this node's.
func (p *Pool) vouchedBy(root sig.Hash, signers []uint8, group *wire.Committee) bool {
	a := p.byRoot[root]
	if a == nil || len(signers) != group.Quorum {
		return false
	}
	for i, signer := range signers {
		if !a.vouched.Has(signer) || (i > 0 && signer <= signers[i-1]) {
			return false
		}
	}
	return true
}

func (p *Pool) dropAnnounced() {
	for gateway := range p.gateways {
		p.announced[gateway] = slices.DeleteFunc(p.announced[gateway], func(a *announced) bool {
			obsolete := p.obsolete(&a.header)
			if obsolete {
				delete(p.byRoot, a.root)
			}
			return obsolete
		})
	}
}
