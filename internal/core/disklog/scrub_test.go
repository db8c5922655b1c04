package disklog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
)

// docs/operate/archive.md promises a week. A pass must keep to that even if other work takes half of its steps.
func TestTheScrubKeepsToItsPeriod(t *testing.T) {
	const week, least = 7 * 24 * time.Hour, 512 << 10
	for _, bytes := range []int{1 << 30, 1 << 40, 20 << 40, 200 << 40} {
		rate := scrubRate(bytes/DefaultSegmentBytes, DefaultSegmentBytes, least)
		pass := time.Duration(bytes/rate) * time.Second
		require.LessOrEqual(t, 2*pass, week, "%d bytes", bytes)
		require.True(t, rate == least || pass > week/4, "%d bytes are read needlessly fast, in %v", bytes, pass)
	}
}

func FuzzRound(f *testing.F) {
	now := time.Unix(1_800_000_000, 0)
	f.Add(codec.Encode(&Round{read: 3, began: now, unread: 2, marks: []readMark{{1, now}}, earlier: []readMark{{1, now}, {5, now}}}), uint32(9))
	f.Fuzz(func(t *testing.T, data []byte, files uint32) {
		r, last := new(Round), Segment(max(files, 1))
		if codec.Decode(data, r) != nil {
			return
		}
		require.Equal(t, data, codec.Encode(r))
		r.Due(now, last)
		require.True(t, 1 <= r.Next(last) && r.Next(last) <= last)
	})
}
