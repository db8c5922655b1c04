package consensus

// The engine as a whole is tested with its host, in package sequencer.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/testing/sim"
)

func seven() *leaders {
	l := newLeaders(sim.NewNetwork(sim.FullShape).Sequencers())
	for member := range uint8(7) {
		l.heardFrom(member, 100, sim.Epoch)
	}
	return &l
}

func skipped(l *leaders, after time.Duration) (members []uint8) {
	for member := range uint8(7) {
		if l.skips(member, 100, sim.Epoch.Add(after)) {
			members = append(members, member)
		}
	}
	return members
}

func TestAtMostFLeadersAreSkippedTheSilentFirst(t *testing.T) {
	l := seven()
	l.members[6] = standing{heard: 90}
	for member := range uint8(6) {
		l.members[member].penalize(sim.Epoch)
	}
	l.members[3].penalize(sim.Epoch)
	require.Equal(t, []uint8{3, 6}, skipped(l, 0))
	require.Equal(t, []uint8{6}, skipped(l, 2*minPenalty))
	l.heardFrom(6, 100, sim.Epoch)
	require.Empty(t, skipped(l, 2*minPenalty))
}

func TestSlowMinorityCannotStretchTheTimeout(t *testing.T) {
	l := seven()
	for view := range 70 {
		if view%7 < 2 {
			l.measured(l.timeout())
		} else {
			l.measured(2 * time.Millisecond)
		}
	}
	require.Equal(t, minTimeout+4*time.Millisecond, l.timeout())
}

func TestTimeoutGrowsOnlyPastFTimeoutsInARow(t *testing.T) {
	l := seven()
	base := l.timeout()
	l.timedOut(0, sim.Epoch)
	l.timedOut(1, sim.Epoch)
	require.Equal(t, base, l.timeout())
	for range 100 {
		l.timedOut(2, sim.Epoch)
	}
	require.Equal(t, maxTimeout, l.timeout())
	for range 5 {
		l.finalized()
	}
	require.Equal(t, base, l.timeout())
}

// After a run of abandoned views, or a pause, live members seem silent too.
func TestAMemberThatHasJustFallenSilentDoesNotTakeADeadOnesPlaceAmongTheSkipped(t *testing.T) {
	l := seven()
	l.members[5], l.members[6] = standing{}, standing{heard: 10, heardAt: sim.Epoch.Add(-time.Minute)}
	l.members[0].heard = 90
	require.True(t, l.silent(0, 100, sim.Epoch.Add(time.Second)))
	require.Equal(t, []uint8{5, 6}, skipped(l, time.Second))
}
