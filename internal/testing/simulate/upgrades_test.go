package simulate

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestUpgrades goes on until each has happened, since any change to a core changes what a seed meets.
func TestUpgrades(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	const seeds = 8
	unseen := []string{
		"path/the log switches", "path/a chain switches", "path/a late chain works", "path/a node goes back", "path/a switch stops a slow node",
		"lie/about its release", "lie/a switch is due", "checked/" + switchesWhenReady, "checked/" + knownRules,
	}
	for first := uint64(FirstUpgrade); len(unseen) > 0 && first < FirstUpgrade+12*seeds; first += seeds {
		summary := Sweep(t.Context(), first, seeds, time.Hour, func(r *Result) { t.Error(r) })
		unseen = slices.DeleteFunc(unseen, func(what string) bool { return summary.Seen[what] > 0 })
	}
	require.Empty(t, unseen)
}
