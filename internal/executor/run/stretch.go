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
	samples [3]time.Duration // a single late block does not move their median
	median  time.Duration
}

// Delivered takes the header of each slice.
func (s *Stretch) Delivered(h *wire.BlockHeader, params wire.Params) {
	var sample time.Duration
	if slots := h.Slot - s.slot; slots > 0 && slots <= nearSlots {
		sample = params.StretchOf(h.Time.Std().Sub(s.time.Std()) / time.Duration(slots))
	}
	s.slot, s.time = h.Slot, h.Time
	s.samples = [...]time.Duration{s.samples[1], s.samples[2], sample}
	sorted := s.samples
	slices.Sort(sorted[:])
	s.median = sorted[1]
}

// Get is zero while machines have time to spare.
func (s *Stretch) Get() time.Duration { return s.median }
