package sequencer

import "harborline.example/harborline/internal/protocol/wire"

func (r *readiness) tick() {
	r.tickBefore()
	r.cfg.Send(new(wire.Rumour), r.cfg.Network.Nodes()...)
}
