package sim

import (
	"harborline.example/harborline/internal/protocol/wire"
)

// Lengthened returns a copy of n that has learnt so many more amendments of the members, which all make the same change. No
// rule is checked. Each block admits ten, and the sequencers must have their keys from the genesis.
func Lengthened(n *wire.Network, count int, change wire.Change) *wire.Network {
	for n = n.Clone(); count > 0; count -= 10 {
		slot := wire.Slot(1)
		if all := n.Amendments(); len(all) > 0 {
			slot = all[len(all)-1].Slot + 1
		}
		var p wire.ProvenRegistry
		for i := range min(count, 10) {
			change.Revision = n.LineupRevision() + uint32(i) + 1
			p.Amendments = append(p.Amendments, wire.Amendment{Slot: slot, Change: change})
		}
		p.Header = wire.BlockHeader{Slot: slot, View: wire.View(slot), Registry: n.Amended(p.Amendments...).Registry()}
		p.Finality = Final(n, p.Header).Finality
		must(n, n.Learn(&p))
	}
	return n
}

// Final has a quorum of the first sequencers finalize a header.
func Final(n *wire.Network, h wire.BlockHeader) wire.FinalHeader {
	final, digest := wire.FinalHeader{Header: h}, wire.Ballot{Kind: wire.Finalize, View: h.View, Block: h.Hash()}.Digest(n)
	for _, id := range n.Sequencers().Nodes[:n.Sequencers().Quorum] {
		final.Finality.Votes = append(final.Finality.Votes, wire.Endorsement{Index: id.Index, Signature: Key(id).Sign(digest)})
	}
	return final
}
