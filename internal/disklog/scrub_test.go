package disklog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheScrubKeepsToItsPeriod(t *testing.T) {
	for _, terabytes := range []int{1, 20, 200} {
		rate := scrubRate(terabytes<<40/DefaultSegmentBytes, DefaultSegmentBytes, 1)
		require.LessOrEqual(t, terabytes<<40/rate, scrubSeconds)
	}
}
