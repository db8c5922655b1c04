package run

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/wire"
)

// Slices further apart than nearSlots may have idle slots between them, which would pass for stretched ones.
const nearSlots = 4

// Stretch follows by how much busy sequencers have lengthened the interval between slots.
type Stretch struct {
	slot    wire.Slot
	time    wire.Time
	batched bool
	samples [3]time.Duration // a single late block does not move their median
	median  time.Duration
}

// Delivered takes each slice.
func (s *Stretch) Delivered(p *wire.ProvenSlice, params wire.Params) {
	h := &p.Header
	var sample time.Duration
	if slots := h.Slot - s.slot; slots > 0 && slots <= nearSlots {
		gap := h.Time.Std().Sub(s.time.Std()) / time.Duration(slots)
		sample = params.StretchOf(params.IntervalOf(gap, s.batched && slots == 1))
	}
	s.slot, s.time, s.batched = h.Slot, h.Time, len(p.Slice.Batches) > 0
	s.samples = [...]time.Duration{s.samples[1], s.samples[2], sample}
	sorted := s.samples
	slices.Sort(sorted[:])
	s.median = sorted[1]
}

// Get is zero while machines have time to spare.
func (s *Stretch) Get() time.Duration { return s.median }
