package sequencer

import (
	"slices"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// servePacking handles what storage nodes need to make packs: the blocks, and the order of their certificates. A gateway may read
// blocks too, for their lists of signers.
func (s *sequencer) servePacking(from wire.NodeID, m wire.Message) {
	if _, reads := m.(*wire.AskHistory); from.Role != wire.RoleStorage && (!reads || from.Role != wire.RoleGateway) {
		return
	}
	switch m := m.(type) {
	case *wire.PackCertificate:
		s.admitted(s.pool.AddPack(from, m))
	case *wire.AskHistory:
		s.history.serve(from, m)
	case *wire.AskPacked:
		group, _ := s.cfg.Network.Position(from.Index)
		s.cfg.Send(&wire.Packed{Slot: s.store.state.Slot, At: s.store.state.Packed(group).At}, from)
	}
}

// packPace keeps the archive's slots abreast of storage's packs, since a restore from archives ends where the sequencers' do.
type packPace struct {
	archiver   *disklog.Archiver
	rangeSlots wire.Slot
	copied     wire.Slot // the last that the archive is to have
}

// follow has the log copied at the end of each range, which is before storage can pack it. A very large pack ends sooner, so
// its certificate counts too.
func (p *packPace) follow(written []*page) {
	ordersLater := func(e *ledger.Entry) bool {
		return slices.ContainsFunc(e.Block.Body.Packs, func(o wire.OrderedPack) bool { return o.Pack.Last > p.copied })
	}
	for _, page := range written {
		if last := page.state.Slot; last/p.rangeSlots > page.base.Slot/p.rangeSlots || slices.ContainsFunc(page.entries, ordersLater) {
			p.copied = max(p.copied, last)
			p.archiver.CopyToEnd()
		}
	}
}
