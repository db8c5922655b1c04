package simulate

import (
	"slices"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// signedReport is a report on a basis, with the honest signatures that were sent for it.
type signedReport struct {
	*wire.ReportShare
	signatures wire.Tally
}

// launderer is a leader that offers the log reports which honest executors signed for dropped or forged blocks. It
// also forges what it shows, to get more of them.
func (r *run) launderer(seat wire.NodeID) {
	f, blocks := r.newFabricator(), map[wire.View]*wire.Proposal{}
	r.add(seat, &liar{says: func(from, to *sim.Node, m wire.Message) wire.Message {
		p, ok := m.(*wire.Proposal)
		if !ok {
			return f.says(from, to, m)
		}
		view := p.Block.Header.View
		if _, decided := blocks[view]; !decided {
			blocks[view] = r.launder(&p.Block)
		}
		if blocks[view] != nil {
			return copyOf(blocks[view])
		}
		return m
	}})
}

// launder returns a rival of a block that breaks no rule but that of the basis, or nil.
func (r *run) launder(b *wire.Block) *wire.Proposal {
	parent := r.log.stateAfter(b.Header.Parent)
	if parent == nil || b.Header.Slot == 0 {
		return nil
	}
	for _, s := range slices.Backward(r.witness.signed) {
		given, _ := parent.Basis(s.Report.Chain, s.Report.Slot)
		quorum := r.Network.Executors(s.Report.Chain).Quorum
		d := ledger.NewDraft(parent, b.Header.View, b.Header.Time)
		if s.Basis == given || len(s.signatures) < quorum || d.AddReport(&s.Report) != nil {
			continue
		}
		r.saw("lie/launderer")
		entry, _ := d.Seal(b.Body.Nonces, b.Body.Next)
		evidence := wire.Evidence{Bases: []wire.Basis{pick(r, s.Basis, s.Basis, given, wire.Basis{})}}
		for _, e := range s.signatures[:quorum] {
			evidence.Warrants = append(evidence.Warrants, wire.Warrant{Covers: []wire.Cover{{Number: 1, Index: e.Index}}, Signature: e.Signature})
		}
		return &wire.Proposal{Block: entry.Block, Evidence: evidence}
	}
	return nil
}
