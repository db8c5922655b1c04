package storage

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// The slot of a batch that was proposed on a hint does not say who signed for it. A later block's body does. So a node that lacks
// such a batch, and may have signed for it before its start, reads on from that slot. If it finds itself listed, its disk is old.
// Until then, and if no block lists the batch, the node is unsure (standing.go).

const (
	// maxInquiries are enough to catch an old disk out.
	maxInquiries = 1024
	// listBytes of blocks are asked for at once.
	listBytes = 256 << 10
)

type inquiries struct {
	debts   []debt    // by slot
	from    wire.Slot // the first whose lists have not been read
	askedAt int       // a tick
	reading bool
}

func (n *Node) inquire(d debt) {
	if q := &n.inquiries; len(q.debts) < maxInquiries {
		d.header = nil // it would keep its whole slice alive
		q.debts = append(q.debts, d)
	}
}

// askSignerLists turns to another sequencer each time.
func (n *Node) askSignerLists() {
	q := &n.inquiries
	q.debts = slices.DeleteFunc(q.debts, func(d debt) bool { return d.slot+n.cfg.Network.Params.BatchLife < q.from })
	if len(q.debts) == 0 || q.reading || n.ticks < q.askedAt+ticksPerSecond/2 {
		return
	}
	sequencers := n.cfg.Network.Sequencers().Nodes
	q.from, q.askedAt = max(q.from, q.debts[0].slot+1), n.ticks
	n.cfg.Send(&wire.AskHistory{From: q.from, Bytes: listBytes}, sequencers[n.cfg.Rand().IntN(len(sequencers))])
}

func (n *Node) hearSignerLists(m *wire.History) {
	q := &n.inquiries
	if len(q.debts) == 0 || q.reading || len(m.Slots) == 0 || m.Slots[0].Block.Header.Slot != q.from {
		return
	}
	var proven []wire.FinalBlock
	q.reading = true
	n.cfg.LongWork(func() {
		for i := range m.Slots {
			if m.Slots[i].Block.Header.Slot != m.Slots[0].Block.Header.Slot+wire.Slot(i) || m.Slots[i].Verify(n.cfg.Network) != nil {
				return
			}
			proven = m.Slots[:i+1]
		}
	}, func() {
		q.reading, q.from = false, q.from+wire.Slot(len(proven))
		for i := range proven {
			for _, l := range proven[i].Block.Body.SignerLists {
				n.takeSignerList(l)
			}
		}
		n.judge()
	})
}

func (n *Node) takeSignerList(l wire.SignerList) {
	q := &n.inquiries
	at := slices.IndexFunc(q.debts, func(d debt) bool { return d.root == l.Root && l.Group == n.group })
	if at < 0 {
		return
	}
	d := q.debts[at]
	if q.debts = slices.Delete(q.debts, at, at+1); slices.Contains(l.Signers, n.position) {
		d.lost, n.books.doubts = true, n.books.doubts+1
		n.books.ordered = append(n.books.ordered, d)
		n.lostReceipt(d.slot)
	}
}
