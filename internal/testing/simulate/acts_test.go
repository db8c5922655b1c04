package simulate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOwnersCheckpointsAmidFaults(t *testing.T) {
	summary := Sweep(t.Context(), FirstCheckpoint+1, 4, time.Hour, func(r *Result) { t.Error(r) })
	require.Positive(t, summary.Seen["fault/owner's checkpoint"])
}
