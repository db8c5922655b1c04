package simulate

import "harborline.example/harborline/internal/testing/sim"

// A million seeds from FirstOf31 on have 31 sequencers, and the next million 100. So it is in every hundred million.
const (
	FirstOf31  = 50_000_000
	FirstOf100 = 51_000_000
)

func (r *run) sizeForOperators(shape *sim.Shape) {
	switch r.result.Seed % 100_000_000 / 1_000_000 * 1_000_000 {
	case FirstOf31:
		shape.Sequencers = 31
	case FirstOf100:
		shape.Sequencers = 100
	}
}
