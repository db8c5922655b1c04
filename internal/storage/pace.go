package storage

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// Repair fetches between these bytes of sections a second. The least makes up 15 s of the peak load in 18 s.
	leastRepairRate, mostRepairRate = 40 << 20, 128 << 20
	// The least is leastMissedRate for a batch that a quorum has certified without this node, which is no less safe than a new one.
	// The nodes of a zone return together, beside executors that have more need of the room. A node that has restarted is not ready
	// without such batches, so it takes the higher rate for them while the log keeps its pace.
	leastMissedRate = 8 << 20
	// Under load it goes from the least to the most in repairRamp.
	repairRamp = 4 * time.Second
	// leastSectionBytes is what a smaller section counts for, since much of the cost is for each one.
	leastSectionBytes = 4 << 10
	// The network counts as under load for loadMemory after a gateway has sent a batch.
	loadMemory = time.Second
)

// repairPace gives repair the room that the network's load leaves. Repair speeds up while the machines have time to spare,
// and falls back to its least rate when its own is crowded, or the sequencers lengthen the beat.
type repairPace struct {
	stored time.Time // when a gateway last sent a batch
	slowed time.Time // when there was last no room, or nothing was being repaired
	late   time.Time // the same, by the log alone

	paidUntil time.Time
}

// observe comes with each delivered overview.
func (p *repairPace) observe(stretched, repairing bool, now time.Time) {
	if !repairing || stretched {
		p.slowed, p.late = now, now
	}
}

func (p *repairPace) logKeepsPace(now time.Time) bool { return now.Sub(p.late).Abs() >= repairRamp }

// rate is in bytes a second.
func (p *repairPace) rate(least float64, now time.Time) float64 {
	if now.Sub(p.stored).Abs() > loadMemory {
		return mostRepairRate
	}
	ramped := min(now.Sub(p.slowed).Abs().Seconds()/repairRamp.Seconds(), 1)
	return least + ramped*(mostRepairRate-least)
}

// charge pays for a batch's repair. An urgent one has the higher least rate.
func (p *repairPace) charge(h *wire.BatchHeader, urgent bool, now time.Time) {
	least := float64(leastMissedRate)
	if urgent {
		least = leastRepairRate
	}
	bytes := max(h.Length(), uint64(len(h.Sections))*leastSectionBytes)
	if p.paidUntil.Before(now) {
		p.paidUntil = now
	}
	p.paidUntil = p.paidUntil.Add(time.Duration(float64(bytes) / p.rate(least, now) * float64(time.Second)))
}
