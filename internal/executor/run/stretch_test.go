package run

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/wire"
)

func TestOnlyLastingLongIntervalsAreAStretch(t *testing.T) {
	const least = 16 * time.Millisecond
	var s Stretch
	var p wire.ProvenSlice
	h := &p.Header
	after := func(slots wire.Slot, gap time.Duration) time.Duration {
		h.Slot, h.Time = h.Slot+slots, h.Time.Add(gap)
		s.Delivered(&p, wire.Params{SlotMicros: 16_000})
		return s.Get()
	}
	for range 3 {
		require.Zero(t, after(2, 2*least))
	}
	require.Zero(t, after(1, 3*least), "one late block")
	require.Equal(t, least, after(2, 4*least))
	for range 2 {
		after(1, least)
	}
	for slots := wire.Slot(1); slots < 30; slots++ {
		require.Zero(t, after(slots, wire.IdleInterval+time.Duration(slots-1)*least), "an idle slot among %d", slots)
	}
	p.Slice.Batches = make([]wire.OrderedBatch, 1)
	for range 3 {
		after(1, 10*least)
	}
	require.GreaterOrEqual(t, s.Get(), (wire.MaxStretch-1)*least, "sequencers that cannot keep even the longest interval")
}
