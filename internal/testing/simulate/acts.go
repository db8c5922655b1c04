package simulate

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// FirstCheckpoint is the seed from which on, up to FirstDisaster, owners have their chains run all slots again.
const FirstCheckpoint = 500_000_000

func hasCheckpoints(seed uint64) bool { return seed >= FirstCheckpoint && seed < FirstDisaster }

// checkpoint has a chain go on from its genesis, beside all other faults. That must change no outcome and no root.
func (r *run) checkpoint(time.Duration) func() {
	id := pick(r, r.honestChains...)
	witness := pick(r, r.where(func(m *machine) bool { return m.ID.Chain == id })...)
	r.submit(wire.Change{Revision: r.registry.Revision(id) + 1, Expiry: r.stormEnds(), Checkpoint: &wire.Checkpoint{Chain: id}}, witness.Key)
	return func() {}
}
