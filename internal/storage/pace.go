package storage

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// Repair fetches between these bytes of sections a second. The least makes up 15 s of the peak load in 18 s.
	leastRepairRate, mostRepairRate = 40 << 20, 128 << 20
	// Under load it goes from the least to the most in repairRamp.
	repairRamp = 4 * time.Second
	// leastSectionBytes is what a smaller section counts for, since much of the cost is for each one.
	leastSectionBytes = 4 << 10
	// The network counts as under load for loadMemory after a gateway has sent a batch.
	loadMemory = time.Second
)

// repairPace gives repair the room that the network's load leaves. Repair speeds up while the machines have time to spare,
// and falls back to its least rate when the sequencers lengthen the beat.
type repairPace struct {
	stored time.Time // when a gateway last sent a batch
	slowed time.Time // when the beat was last long, or nothing was being repaired

	paidUntil time.Time
}

// observe takes each delivered overview.
func (p *repairPace) observe(stretched, repairing bool, now time.Time) {
	if !repairing || stretched {
		p.slowed = now
	}
}

// rate is in bytes a second.
func (p *repairPace) rate(now time.Time) float64 {
	if now.Sub(p.stored).Abs() > loadMemory {
		return mostRepairRate
	}
	ramped := min(now.Sub(p.slowed).Abs().Seconds()/repairRamp.Seconds(), 1)
	return leastRepairRate + ramped*(mostRepairRate-leastRepairRate)
}

// charge pays for a batch's repair.
func (p *repairPace) charge(h *wire.BatchHeader, now time.Time) {
	bytes := max(h.Length(), uint64(len(h.Sections))*leastSectionBytes)
	if p.paidUntil.Before(now) {
		p.paidUntil = now
	}
	p.paidUntil = p.paidUntil.Add(time.Duration(float64(bytes) / p.rate(now) * float64(time.Second)))
}
