package sequencer

import "harborline.example/harborline/internal/protocol/wire"

// servePacking handles what storage nodes need to make packs: the blocks, and the order of their certificates.
func (s *sequencer) servePacking(from wire.NodeID, m wire.Message) {
	if from.Role != wire.RoleStorage {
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
