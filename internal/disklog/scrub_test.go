package disklog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// docs/archive.md promises a week. A pass must keep to that even if other work takes half of its steps.
func TestTheScrubKeepsToItsPeriod(t *testing.T) {
	const week, least = 7 * 24 * time.Hour, 512 << 10
	for _, bytes := range []int{1 << 30, 1 << 40, 20 << 40, 200 << 40} {
		rate := scrubRate(bytes/DefaultSegmentBytes, DefaultSegmentBytes, least)
		pass := time.Duration(bytes/rate) * time.Second
		require.LessOrEqual(t, 2*pass, week, "%d bytes", bytes)
		require.True(t, rate == least || pass > week/4, "%d bytes are read needlessly fast, in %v", bytes, pass)
	}
}
