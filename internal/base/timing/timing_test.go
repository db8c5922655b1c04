package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATimeoutBacksOffButNeverUndercutsTheEstimate(t *testing.T) {
	var e Estimate
	pauses := func() []time.Duration {
		b := Backoff{Least: 10, Most: 50}
		return []time.Duration{e.Timeout(b, 0), e.Timeout(b, 1), e.Timeout(b, 1000)}
	}
	require.Equal(t, []time.Duration{10, 20, 50}, pauses())
	e.Observe(8)
	require.Equal(t, []time.Duration{16, 32, 50}, pauses())
	e.Observe(808)
	require.Equal(t, []time.Duration{216, 216, 216}, pauses())
}

func TestZeroIsNoDeadline(t *testing.T) {
	var none time.Time
	soon, later := time.Unix(1, 0), time.Unix(2, 0)
	require.Equal(t, soon, Earliest(none, later, soon, none))
	require.Equal(t, none, Earliest(none))
	require.Equal(t, []bool{false, true, false}, []bool{Due(none, soon), Due(soon, soon), Due(later, soon)})
}
