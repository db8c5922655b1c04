package simulate

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// FirstThreeZones is the first seed whose network has the quorums for three zones. The last tenth of every hundred million
// seeds has them, and so each other range of seeds has some.
const FirstThreeZones, threeZonesEvery = 90_000_000, 100_000_000

const zones = 3

func hasThreeZones(seed uint64) bool { return seed%threeZonesEvery >= FirstThreeZones }

func (r *run) sizeForZones(shape *sim.Shape, groups int) {
	if hasThreeZones(r.result.Seed) {
		shape.Sequencers, shape.Storage = int(sim.ThreeZones.Sequencers.Size), groups*int(sim.ThreeZones.Storage.Size)
	}
}

func (r *run) drawQuorums(g *wire.Genesis) {
	if hasThreeZones(r.result.Seed) {
		g.SetQuorums(sim.ThreeZones)
	}
}

// zone lists the machines of one. The seats of each role are dealt to the zones in turn.
func (r *run) zone(number int) []*machine {
	return r.where(func(m *machine) bool { return int(m.ID.Index)%zones == number })
}

// cutOffZone leaves the machines of one zone in touch only with each other.
func (r *run) cutOffZone(time.Duration) func() {
	away := r.zone(r.Rand.IntN(zones))
	return r.weather.add(&link{name: "zone cut off", drops: true, hits: func(from, to *sim.Node, _ wire.Message) bool {
		return among(away, from) != among(away, to)
	}})
}
