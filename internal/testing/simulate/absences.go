package simulate

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// This file makes executors go on from a peer's snapshot.

// An executor counts as behind after five seconds, and looks for a snapshot within three more.
const shortestAbsence, longestAbsence = 5 * time.Second, 9 * time.Second

// favourSnapshots makes every offer look as it would after a long history.
func (r *run) favourSnapshots() {
	r.weather.add(&link{
		name: "tempting snapshot", hits: ofKind(new(wire.Snapshot)),
		also: func(_, _ *sim.Node, m wire.Message) { m.(*wire.Snapshot).Effort += 1 << 30 },
	})
}

// scheduleAbsences keeps one replica of each honest chain from the log, while its peers go on.
func (r *run) scheduleAbsences() {
	for _, chain := range r.honestChains {
		replicas := shuffled(r, r.where(func(m *machine) bool { return m.ID.Chain == chain && m.liar == nil }))
		lasts := shortestAbsence + r.Upto(longestAbsence-shortestAbsence)
		r.After(r.Upto(r.calmAt-lasts-ms), func() {
			r.After(lasts, r.keepFromLog(replicas[0]))
			for _, peer := range replicas[1:] { // a new process soon takes a checkpoint
				r.After(r.Upto(shortestAbsence), func() { r.reboot(peer) })
			}
		})
	}
}

// keepFromLog leaves an executor its peers and its hints. It loses either the final slices, so that it runs ahead as far
// as it may, or their sections, so that slots pile up. It may also have lost its disk.
func (r *run) keepFromLog(m *machine) (end func()) {
	losesSlices := r.Chance(0.6)
	r.note("%s is kept from the log (slices: %t)", m, losesSlices)
	if r.Chance(0.2) {
		r.loseDisk(m, m.Wipe)
		r.start(m)
	}
	before := counted(m.lives)
	ranAhead := func() bool { return counted(m.lives)[slotsRunAhead] > before[slotsRunAhead] }
	// Few slots are run ahead, so the loss of slices waits up to a second for one.
	lost, lostBy := false, r.Elapsed()+time.Second
	heal := r.weather.add(&link{name: "long absence", drops: true, hits: func(_, to *sim.Node, message wire.Message) bool {
		switch message.(type) {
		case *wire.ProvenSlice:
			if to == m.Node && losesSlices {
				lost = lost || r.Elapsed() > lostBy || ranAhead()
				return lost
			}
		case *wire.Push, *wire.Shards:
			return to == m.Node && !losesSlices
		}
		return false
	}})
	return func() {
		heal()
		if counted(m.lives)[snapshotsAdopted] > before[snapshotsAdopted] && ranAhead() {
			r.saw("path/snapshot adopted while running ahead")
		}
	}
}
