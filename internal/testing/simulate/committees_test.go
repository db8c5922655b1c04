package simulate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// A slot costs by the square of the committee, so these are the first seeds with slow slots and several liars, and their storms are cut
// short. A sweep runs them whole.
func TestShortStormsOfLargeCommitteesWithLiars(t *testing.T) {
	if testing.Short() {
		t.Skip("its networks are large")
	}
	fits := func(seed uint64) bool {
		r := newRun(seed, nil)
		r.castLiars()
		liars := r.where(func(m *machine) bool { return m.ID.Role == wire.RoleSequencer })
		return len(liars) >= 3 && r.Network.Params.SlotMicros >= 30_000 && r.Network.Params.SteadySlots && r.Apart == nil && !r.absences
	}
	for _, c := range []struct {
		name  string
		seed  uint64
		storm time.Duration
	}{{"31", FirstOf31, 2 * time.Second}, {"100", FirstOf100, time.Second}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			for !fits(c.seed) {
				c.seed++
			}
			r := newRun(c.seed, nil)
			r.calmAt = c.storm
			require.NoError(t, contain(r.play))
			require.Empty(t, r.result.Violations, "seed %d", c.seed)
			require.Positive(t, r.result.Seen["checked/"+noConflictingVotes])
		})
	}
}
